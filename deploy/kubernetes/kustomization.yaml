# kubectl apply -k deploy/kubernetes. docs/deploy.md says what else to create.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: ebb
# To upgrade, change one tag at a time, from the top, and wait for that role's rollout.
# Use tags that never move: a restart would otherwise upgrade one member alone.
images:
  - name: ebb-ledger
    newName: registry.example.com/ebb
    newTag: "0.5"
  - name: ebb-controller
    newName: registry.example.com/ebb
    newTag: "0.5"
  - name: ebb-relay
    newName: registry.example.com/ebb
    newTag: "0.5"
resources:
  - cluster.yaml
  - controller.yaml
  - ledger.yaml
  - relay.yaml
  - one-member-at-a-time.yaml
  - bootstrap.yaml
patches:
  - target: {kind: StatefulSet}
    path: no-spot-nodes.yaml
