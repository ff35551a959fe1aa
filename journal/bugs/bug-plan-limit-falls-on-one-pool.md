# A plan's limit on two pools fell on one of them

**Found by:** A tester, which is a model, at 63306ff8. 0.4 has it too.

**How it showed:** Under `ebb limit 10% --plan`, a stage that could run on 2 reserved cores or 16 replicas kept the reserved hosts over 70% busy, and the replicas idle.

**Cause:** The limit was a share of both pools together. Its toll leaves both prices at zero, and on a tie every job goes to the first pool.

**Fix:** The limit is kept in each pool, as if every stage that may run there did.

**Considered:** Counting each pool's measured use would give more work, but would pass the limit whenever dispatchers moved the stage.

**Test:** `TestAPlansLimitHoldsInEachPoolThatAStageMayRunIn`.

**Cost:** A limited plan with such a stage gets its share of the smaller pool only: a ninth of what it had in the case above.
