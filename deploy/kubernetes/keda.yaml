# Scales model-example.yaml by Ebb's advice, down to no replicas. It needs KEDA, and a Prometheus that scrapes the controllers.
apiVersion: keda.sh/v1alpha1
kind: ScaledObject
metadata:
  name: model
  namespace: ebb
spec:
  scaleTargetRef: {name: model}
  minReplicaCount: 0
  # The most that you are willing to pay for.
  maxReplicaCount: 20
  triggers:
    - type: prometheus
      metadata:
        serverAddress: http://prometheus.monitoring.svc:9090
        # With a Deployment for each zone, add ebb_zone="NAME" to the selector.
        query: sum(max by (ebb_zone) (ebb_advised_cores{pool="model"}))
        # The cores of one replica, as `ebb replicas` counts them: its proxy's --cores, and not its --slots.
        threshold: "1"
        # There is no advice while a leader is elected. This keeps the replicas, where the default would read that as zero.
        ignoreNullValues: "false"
