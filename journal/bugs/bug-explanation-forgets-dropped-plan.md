# A dropped plan's `Explanation` was not its own

**Found by:** A tester, which is a model. 0.4 has it too.

**How it showed:** A plan was dropped at a busy shard, and no second choice ran. The result named the plan, but gave the endpoint's cutoff and no hosts.

**Cause:** The result reported the dropped attempt, and the explanation read the latest, which was none or the refused second choice.

**Fix:** The explanation is of the attempt that the result names.

**Test:** `TestAFirstChoiceThatWasDroppedIsTheOneThatIsExplained` in `internal/client`.
