apiVersion: v1
kind: Service
metadata:
  name: relay
  labels: {app.kubernetes.io/name: ebb, app.kubernetes.io/component: relay}
spec:
  clusterIP: None
  # Clients and gates choose among the relays by themselves, so they need each pod's own address.
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: ebb, app.kubernetes.io/component: relay}
  ports:
    - {name: ebb, port: 7410}
    - {name: web, port: 7480}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: relay
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: ebb, app.kubernetes.io/component: relay}
---
# Relays carry all extra work, and dial every gate's advertised address: a network policy must allow that.
# A relay has no disk. The StatefulSet gives each a name, for services that list them one by one.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: relay
spec:
  serviceName: relay
  replicas: 3
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector:
    matchLabels: {app.kubernetes.io/name: ebb, app.kubernetes.io/component: relay}
  template:
    metadata:
      labels: {app.kubernetes.io/name: ebb, app.kubernetes.io/component: relay}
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
            matchLabels: {app.kubernetes.io/name: ebb, app.kubernetes.io/component: relay}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app.kubernetes.io/name: ebb, app.kubernetes.io/component: relay}
      containers:
        - name: ebb
          image: ebb-relay
          args:
            - server
            - --json
            - --role=relay
            - --relay-listen=:7410
            - --http=:7480
          envFrom:
            - configMapRef: {name: ebb-env}
            - configMapRef: {name: ebb-cluster}
          env:
            - name: EBB_ZONE
              valueFrom:
                fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}
          ports:
            - {name: ebb, containerPort: 7410}
            - {name: web, containerPort: 7480}
          readinessProbe:
            httpGet: {scheme: HTTPS, port: web, path: /readyz}
            periodSeconds: 2
          livenessProbe:
            httpGet: {scheme: HTTPS, port: web, path: /healthz}
          resources:
            requests: {cpu: "2", memory: 1Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: certs, mountPath: /certs, readOnly: true}
      volumes:
        - name: certs
          secret: {secretName: ebb-server, defaultMode: 0440}
