# Two deletions at once both pass the admission policy

**Found by:** A tester, which is a model, at 8d8512fb.

**How it showed:** Two ledger pods of three were both deleted, in 3 trials of 10.

**Cause:** The policy reads the disruption budget, which a controller lowers only later. An eviction takes from the budget at once, and a deletion does not.

**Fix:** None: this is open. A validating policy cannot write, so it cannot order two deletions. Refusing every deletion of a ready pod would, but `kubectl delete pod` and rolling updates need those. A webhook with state could, and was not built. Evict pods instead.

**A second look**, by reading only: A policy could take the group's pods as its parameters, and refuse while another is terminating. That shortens the gap, but two requests that are admitted before either is written still pass.
Letting only the StatefulSet's controller delete would end `kubectl delete pod`, and an eviction could still follow that controller's deletion before the budget had fallen.

**Test:** `TestTwoDeletionsAtOnceBothPassTheAdmissionPolicy` in cmd/ebb is expected to fail.
