apiVersion: v1
kind: Service
metadata:
  name: ledger
  labels: {app.kubernetes.io/name: ebb, app.kubernetes.io/component: ledger}
spec:
  clusterIP: None
  # Nodes must find each other before any of them is ready.
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: ebb, app.kubernetes.io/component: ledger}
  ports:
    - {name: ebb, port: 7400}
    - {name: web, port: 7480}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: ledger
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: ebb, app.kubernetes.io/component: ledger}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: ledger
spec:
  serviceName: ledger
  replicas: 3
  # A starting node waits to hear from the others, so starting them in order would never end.
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector:
    matchLabels: {app.kubernetes.io/name: ebb, app.kubernetes.io/component: ledger}
  template:
    metadata:
      labels: {app.kubernetes.io/name: ebb, app.kubernetes.io/component: ledger}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 65532
        seccompProfile: {type: RuntimeDefault}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {app.kubernetes.io/name: ebb, app.kubernetes.io/component: ledger}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app.kubernetes.io/name: ebb, app.kubernetes.io/component: ledger}
      containers:
        - name: ebb
          image: ebb-ledger
          args:
            - server
            - --json
            - --role=ledger
            - --data=/data
            - --listen=:7400
            - --advertise=$(POD_NAME).ledger.ebb.svc:7400
            - --http=:7480
          envFrom:
            - configMapRef: {name: ebb-env}
            - configMapRef: {name: ebb-cluster}
          env:
            - name: POD_NAME
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
          ports:
            - {name: ebb, containerPort: 7400}
            - {name: web, containerPort: 7480}
          readinessProbe:
            httpGet: {scheme: HTTPS, port: web, path: /readyz}
            periodSeconds: 2
          # No liveness probe: a restart never helps a node that awaits others, and costs a vote.
          resources:
            requests: {cpu: "2", memory: 2Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: certs, mountPath: /certs, readOnly: true}
            - {name: data, mountPath: /data}
      volumes:
        - name: certs
          secret: {secretName: ebb-server, defaultMode: 0440}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 200Gi}
