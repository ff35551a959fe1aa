# A policy of over 2 MiB was never saved, so new gates got no share

**Found by:** A model, by reading. It was shown on the leader's own code, and not on processes.

**How it showed:** Four pools of 4,096 shards with the longest names, among other large terms, make a save of 3.2 MB. The group takes 2 MiB. Since [gates are stored first](bug-stop-forgets-silent-gate.md), no new gate would ever get a share.

**Cause:** Terms were cut to fit a grant, and a save held them uncut, with up to 5,120 withdrawals.

**Fix:** A save is cut to fit: shards first, and then the last withdrawals, which are those of versions that are not configured. The controller compiles only while that limit is under the group's.

**Test:** `TestANewGateGetsItsShareHoweverLargeThePolicy` in internal/control/leader.

**Cost:** Only at such sizes. The shards that were left out get no extra work for a successor's first seconds. It must learn a dropped withdrawal from the ledger again, which takes some 3,000 withdrawals with the longest names.
