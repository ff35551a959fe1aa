# A pattern to copy: a reserved server that cannot be changed, and its twin. docs/twin.md explains it.
# The image is your server's, with: COPY --from=registry.example.com/ebb:0.6 /usr/local/bin/ebb /usr/local/bin/
apiVersion: apps/v1
kind: Deployment
metadata:
  name: ranker
  namespace: ebb
spec:
  replicas: 4
  selector:
    matchLabels: {app.kubernetes.io/name: ranker}
  template:
    metadata:
      labels: {app.kubernetes.io/name: ranker}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      # The twin reads baseline's threads, so it must see them, and as the same user.
      shareProcessNamespace: true
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        fsGroup: 65532
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: baseline
          image: registry.example.com/ranker
          command: [./server, --port=8000]
          resources:
            requests: {cpu: "4", memory: 4Gi}
            limits: {memory: 4Gi}
          ports:
            - {name: http, containerPort: 8000}
          readinessProbe:
            tcpSocket: {port: http}
          securityContext: &confined
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
        # A pod is unready while any container is down or unready. So this one has no probe, and a shell keeps it up.
        - name: twin
          image: registry.example.com/ranker
          command: [sh, -c, 'while true; do ebb "$@"; sleep 5; done', sh]
          args:
            - twin
            - --pool=ranker
            - --beside=:8000
            # What baseline requests. It may run on all of the node's cores, which are not the pod's to offer.
            - --cores=4
            - --backend=http://127.0.0.1:8001
            - --listen=:7420
            - --advertise=[$(POD_IP)]:7420
            - --http=:7481
            - --
            - ./server
            - --port=8001
          # It must request no CPU, and a limit would be taken for a request. The memory is the copy's peak, and some to spare.
          resources:
            requests: {memory: 4Gi}
          envFrom:
            - configMapRef: {name: ebb-env}
            - configMapRef: {name: ebb-cluster}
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
          securityContext: *confined
          volumeMounts:
            - {name: certs, mountPath: /certs, readOnly: true}
      volumes:
        - name: certs
          secret: {secretName: ebb-gate, defaultMode: 0440}
