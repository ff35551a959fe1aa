# A rollback lifted the cuts of the version that it restored

**Found by:** The README listed it as a known issue.

**How it showed:** A version that had been cut for failing baselines was free again after another had been applied and rolled back.

**Cause:** The leader and the dispatchers dropped a plan's cuts at any change of version.

**Fix:** Both put them aside under the version, and restore them when it returns.

**Tests:** `TestARollbackBringsBackACellsCuts`, and the rollbacks in internal/control/services/cuts_test.go.

**Left:** A dispatcher learns of the rollback from its clients' reports, so the version is free for about half a second.

**A second try:** A cut for harm to another service returned without its victim, so a relapse was judged afresh. Victims had a list of their own, which each kind of change had to carry. A cut now names its victim itself, and the list is gone. `TestACutForAnotherServiceIsKeptWithItsVictim/rollback` failed before. `TestEveryFieldOfAPlansBelongingsIsCarried` now covers both kinds of cut.
