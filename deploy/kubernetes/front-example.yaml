# A pattern to copy: your service, in any language, with ebb front between it and its model server.
apiVersion: apps/v1
kind: Deployment
metadata:
  name: service
  namespace: ebb
spec:
  replicas: 2
  selector:
    matchLabels: {app.kubernetes.io/name: service}
  template:
    metadata:
      labels: {app.kubernetes.io/name: service}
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
            - front
            - --backend=http://light-model:8000
            - --route=/invocations plan=heavy pool=model
            - --http=:7482
          envFrom:
            - configMapRef: {name: ebb-env}
            - configMapRef: {name: ebb-cluster}
          env:
            - name: EBB_ZONE
              valueFrom:
                fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}
          # Baseline passes through the front. With no request, it would be the first to starve on a busy node.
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
            - {name: MODEL_URL, value: "http://127.0.0.1:7430"}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
      volumes:
        - name: certs
          secret: {secretName: ebb-client, defaultMode: 0440}
