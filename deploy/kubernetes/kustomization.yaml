# kubectl apply -k deploy/kubernetes. docs/deploy.md says which secrets to make first.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: ebb
images:
  - name: ebb
    newName: registry.example.com/ebb
    newTag: latest
resources:
  - cluster.yaml
  - controller.yaml
  - ledger.yaml
  - relay.yaml
  - bootstrap.yaml
