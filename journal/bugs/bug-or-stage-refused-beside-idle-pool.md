# A stage with `or:` was refused while its other pool was idle

**Found by:** A tester, which is a model. 0.4 has it too.

**How it showed:** With 2 reserved cores, 16 of replicas and 2.8 of demand, 21 to 27% of requests were `refused`, and the replicas did nothing.

**Cause:** At equal prices the market counts on half of such a stage running on each pool, so neither got a price. The dispatcher sent all of it to the first, and gave up a plan that had not begun before its rescue was due.

**Fix:** Such a plan goes to a replica that is ready, if no other work waits for one. The tester's script then had no refusal.

**Test:** `TestAStageIsNotRefusedWhileItsOtherPoolIsIdle` in `internal/dispatch`.

**Cost:** It [made split plans late](bug-split-spills-one-part.md), so those no longer spill. Nine scenarios of `ebb lab sim all` were run with and without it, one pair each, and gave the same files byte for byte.

**What remains, by design:** Work that was priced on replicas never spills onto reserved hosts, so that losing the one cannot flood the other. It can be refused while those are idle.
