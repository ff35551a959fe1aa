# Scales model-example.yaml by Ebb's advice, down to one replica. It needs prometheus-adapter, with this rule:
#
#   externalRules:
#     - seriesQuery: ebb_advised_cores
#       resources: {namespaced: false}
#       metricsQuery: sum(max by (ebb_zone) (<<.Series>>{<<.LabelMatchers>>}))
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
metadata:
  name: model
  namespace: ebb
spec:
  scaleTargetRef: {apiVersion: apps/v1, kind: Deployment, name: model}
  minReplicas: 1
  # The most that you are willing to pay for.
  maxReplicas: 20
  metrics:
    - type: External
      external:
        metric:
          name: ebb_advised_cores
          # With a Deployment for each zone, add the label ebb_zone.
          selector:
            matchLabels: {pool: model}
        # The cores of one replica, as `ebb replicas` counts them: its proxy's --cores, and not its --slots.
        target: {type: AverageValue, averageValue: "1"}
