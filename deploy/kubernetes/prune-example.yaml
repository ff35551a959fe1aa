# A pattern to copy: deletes records after 14 days, for good. It is not in kustomization.yaml,
# because nothing that was acknowledged is deleted until you ask.
apiVersion: batch/v1
kind: CronJob
metadata:
  name: prune
  namespace: ebb
spec:
  schedule: "17 * * * *"
  concurrencyPolicy: Forbid
  jobTemplate:
    spec:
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
              image: registry.example.com/ebb:0.5
              args: [ledger, prune, --before=14d, --yes]
              envFrom:
                - configMapRef: {name: ebb-env}
                - configMapRef: {name: ebb-cluster}
              env:
                - {name: EBB_SERVERS, value: "$(EBB_CONTROLLERS)"}
              securityContext:
                allowPrivilegeEscalation: false
                readOnlyRootFilesystem: true
                capabilities: {drop: [ALL]}
              volumeMounts:
                - {name: certs, mountPath: /certs, readOnly: true}
          volumes:
            - name: certs
              secret: {secretName: ebb-operator, defaultMode: 0440}
