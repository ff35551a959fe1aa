# A pattern to copy: a Python or Java service with ebb agent beside it.
# It is a StatefulSet so that outcomes which await the ledger outlast their pod. In a Deployment, make the spool an
# emptyDir, which outlasts only a container's restart.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: ranker
  namespace: ebb
spec:
  replicas: 2
  serviceName: ranker
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app.kubernetes.io/name: ranker}
  template:
    metadata:
      labels: {app.kubernetes.io/name: ranker}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 65532
        seccompProfile: {type: RuntimeDefault}
      # A native sidecar: it starts before the service, and gets its SIGTERM after the service has gone.
      initContainers:
        - name: ebb
          image: registry.example.com/ebb:0.5
          restartPolicy: Always
          args:
            - agent
            - --http=:7482
          envFrom:
            - configMapRef: {name: ebb-env}
            - configMapRef: {name: ebb-cluster}
          env:
            - name: EBB_ZONE
              valueFrom:
                fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}
          resources:
            requests: {cpu: "1", memory: 256Mi}
          ports:
            - {name: web, containerPort: 7482}
          startupProbe:
            httpGet: {scheme: HTTPS, port: web, path: /readyz}
            periodSeconds: 1
            failureThreshold: 30
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: certs, mountPath: /certs, readOnly: true}
      containers:
        - name: service
          image: registry.example.com/service
          env:
            - {name: EBB_SPOOL, value: /var/spool/ebb}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: spool, mountPath: /var/spool/ebb}
      volumes:
        - name: certs
          secret: {secretName: ebb-client, defaultMode: 0440}
  volumeClaimTemplates:
    - metadata: {name: spool}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 1Gi}
