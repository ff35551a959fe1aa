# Creates the two groups once all their nodes are up. It changes nothing in a cluster that exists.
apiVersion: batch/v1
kind: Job
metadata:
  name: bootstrap
spec:
  backoffLimit: 10
  # A Job's image cannot be changed, so it must be gone by the next upgrade.
  ttlSecondsAfterFinished: 60
  template:
    spec:
      restartPolicy: OnFailure
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 65532
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: ebb
          image: ebb-controller
          args: [bootstrap, --timeout=10m]
          envFrom:
            - configMapRef: {name: ebb-env}
            - configMapRef: {name: ebb-cluster}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: certs, mountPath: /certs, readOnly: true}
      volumes:
        - name: certs
          secret: {secretName: ebb-operator, defaultMode: 0440}
