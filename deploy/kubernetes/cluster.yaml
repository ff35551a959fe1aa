apiVersion: v1
kind: Namespace
metadata:
  name: ebb
  labels:
    pod-security.kubernetes.io/enforce: restricted
    pod-security.kubernetes.io/warn: restricted
---
# The environment of every ebb command. Services that use Ebb need only EBB_RELAYS and EBB_CERTS.
# EBB_CLUSTER is in the ConfigMap ebb-cluster, which you create once, so that no apply can change it.
apiVersion: v1
kind: ConfigMap
metadata:
  name: ebb-env
data:
  EBB_CERTS: /certs
  EBB_CONTROLLERS: controller-0.controller.ebb.svc:7400,controller-1.controller.ebb.svc:7400,controller-2.controller.ebb.svc:7400
  EBB_LEDGERS: ledger-0.ledger.ebb.svc:7400,ledger-1.ledger.ebb.svc:7400,ledger-2.ledger.ebb.svc:7400
  EBB_RELAYS: relay.ebb.svc:7410
