# Records that a grown pilot's first node took alone never reached its group

**Found by:** A tester, which is a model. It was what [bug-grown-pilot-leads-alone](bug-grown-pilot-leads-alone.md) left.

**How it showed:** The node came back with its disk and flags from before the growth, while the others were paused, and acknowledged 20,000 outcomes. The group never had them, and the node's note said to empty its folder.

**Cause:** Its log cannot be joined to the group's, so all that it held was given up. But a ledger is a set of records with random ids, and sets can be joined.

**Fix:** Once such a node hears the group's leader, it applies the rest of its own log and restores every record into the group, which drops those that it has or has pruned. Until then its note says to keep the folder.
It deletes nothing itself. In the same run, none of 60,000 outcomes was missing 0.8 s after the others woke.

**Test:** `TestRecordsThatAPilotsOldDiskTookAloneReachItsGroup` in internal/value/ledger.

**Cost:** it sends its whole ledger, at the speed of a restore, and again at each restart until it is emptied. The role `server` may now restore rows, which its signing key already let it make.
Restored rows count in `ebb value`, and not in the controller's running estimates. A leader of 48a21cb refuses them under TLS, and the node keeps trying.

**What no fix can reach**

| Part | Why |
|---|---|
| It leads, and answers from its old state, until the group reaches it | Take a pilot that never grew, and this node. Both have the same bytes on disk, the same flags and no caller, so any program does the same in both, and the pilot must lead. A mark outside the data folder goes back with the machine's image, and its own relay restarts with it. |
| A stop or a configuration that it confirmed meanwhile is not handed over | Those are ordered changes to one state, and the group may have made others. Nothing says which came last. |
| A node that `--bootstrap` founded anew keeps its records | Its cluster has a new id. A pilot of another cluster, on the machine of a dead node that still has a seat, looks the same, and its records must not enter this ledger. Its note says to keep the folder, and docs/replication.md how to restore from it. |

`TestAPilotsOldDiskOutOfItsGroupsReachTakesNoWrite` is expected to fail.
