# A forwarded call never went to its stage's other pool

**Found by** a tester, which is a model, reading the code. A test repeated it.

**How it showed.** A stage with `or:` is charged for the cheaper of its pools, but its forwarded calls all went to the first.

**Cause.** `Forward` took the stage's name and draws, and not its `or:`.

**Fix.** It takes that too, if the hop names the stage's first pool, and every stage on that pool has the same.

**Test.** `TestAHopMayGoToItsStagesOtherPool` in `internal/client/place`.

**Cost.** None. Nothing else was tried.
