# A stop forgot a gate that had been cut off for long

**Found by:** A tester, which is a model, at 8d8512fb.

**How it showed:** `stop --wait` counted no gate as unheard, while one that was cut off 22 s before still ran a handler.

**Cause:** The roll dropped every silent gate after 9 s, since it could not tell one that had exited from one that was cut off.

**Fix:** A relay says which it was. Only a gate that is [known to have ended](bug-reset-gate-counts-as-ended.md) is dropped so soon. The others stay on the roll, and so in the save, until they return, another gate has their address, or a day has passed. The latest 4,096 are kept.

**Test:** `TestOnlyAGateThatSaysSoCountsAsStopped` in internal/control/lease, which used to require the forgetting, and `TestAClosedConnectionAloneDoesNotShowThatAGateHasEnded` in internal/control/fanout.

**Cost:** A host that vanishes counts as `unheard` for a day. Nothing tells it from a partition. Without the bound, no stop after a crash would ever be confirmed at every gate.
