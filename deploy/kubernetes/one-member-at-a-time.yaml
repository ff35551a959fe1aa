# A rolling update deletes pods without asking their disruption budget, even while another member is down.
# This makes every deletion ask. The update then waits, and goes on when the group is whole.
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicy
metadata:
  name: ebb-one-member-at-a-time
spec:
  paramKind: {apiVersion: policy/v1, kind: PodDisruptionBudget}
  matchConstraints:
    resourceRules:
      - {apiGroups: [""], apiVersions: [v1], operations: [DELETE], resources: [pods]}
  matchConditions:
    - name: not-yet-terminating
      expression: "!has(oldObject.metadata.deletionTimestamp)"
    - name: ready
      expression: "oldObject.status.?conditions.orValue([]).exists(c, c.type == 'Ready' && c.status == 'True')"
  validations:
    - expression: params.status.disruptionsAllowed > 0
      message: Another member of this group is not ready, so the group would lose its majority. To delete the pod anyway, first delete the group's PodDisruptionBudget.
---
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicyBinding
metadata:
  name: ebb-controller
spec:
  policyName: ebb-one-member-at-a-time
  validationActions: [Deny]
  paramRef: {name: controller, parameterNotFoundAction: Allow}
  matchResources:
    objectSelector:
      matchLabels: {app.kubernetes.io/name: ebb, app.kubernetes.io/component: controller}
---
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicyBinding
metadata:
  name: ebb-ledger
spec:
  policyName: ebb-one-member-at-a-time
  validationActions: [Deny]
  paramRef: {name: ledger, parameterNotFoundAction: Allow}
  matchResources:
    objectSelector:
      matchLabels: {app.kubernetes.io/name: ebb, app.kubernetes.io/component: ledger}
