# A pattern to copy: your model server on reclaimable nodes, with ebb proxy beside it.
# It has no disruption budget, since losing every replica at once is safe.
apiVersion: apps/v1
kind: Deployment
metadata:
  name: model
  namespace: ebb
spec:
  replicas: 4
  selector:
    matchLabels: {app.kubernetes.io/name: model}
  template:
    metadata:
      labels: {app.kubernetes.io/name: model}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 65532
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: model
          image: registry.example.com/model
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
        # An ordinary container: a native sidecar gets its SIGTERM only after the model has gone.
        - name: ebb
          image: registry.example.com/ebb:0.5
          args:
            - proxy
            - --pool=model
            - --backend=http://127.0.0.1:8000
            - --slots=8
            # Costs and advice count a replica as so many cores. keda.yaml and hpa-example.yaml divide by it.
            - --cores=1
            - --health=/healthz
            # Relays dial this port with extra work. Clients never do.
            - --listen=:7420
            - --advertise=[$(POD_IP)]:7420
            - --http=:7481
          envFrom:
            - configMapRef: {name: ebb-env}
            - configMapRef: {name: ebb-cluster}
          # With no request, the proxy would starve behind its own model.
          resources:
            requests: {cpu: 500m, memory: 256Mi}
          env:
            - name: EBB_ZONE
              valueFrom:
                fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}
            - name: POD_IP
              valueFrom:
                fieldRef: {fieldPath: status.podIP}
          ports:
            - {name: extra, containerPort: 7420}
            - {name: web, containerPort: 7481}
          readinessProbe:
            httpGet: {scheme: HTTPS, port: web, path: /readyz}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: certs, mountPath: /certs, readOnly: true}
      volumes:
        - name: certs
          secret: {secretName: ebb-gate, defaultMode: 0440}
