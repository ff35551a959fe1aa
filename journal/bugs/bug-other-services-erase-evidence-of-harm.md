# Other services' segments erased the evidence of harm

**Found by:** A tester, which is a model, at 8d8512fb.

**How it showed:** Beside 8,192 other cells, a plan that lost a unit a reply was still served after 900 replies.

**Cause:** All services share 5,120 cells, and the longest idle went first.

**Fix:** Plans share them evenly, and a cell that shows a loss goes last. The plan was withdrawn after 205 replies.

**Test:** `TestOtherServicesSegmentsEraseNoEvidence`.

**Left:** the bound. The stated limits allow 66,000 cells, which would take gigabytes, and tens of seconds for each set of estimates. It waits for [smaller cells](bug-guardrails-overrun-ledgers-memory.md). `TestEveryCellWithinTheLimitsKeepsItsEvidence` is expected to fail.

**Refusing such a configuration** was considered, and not built. A file lists segments for all services together, and does not say which of them a service uses, nor which others it will see.
A rule on plans times listed segments would refuse 41 plans with 128 listed segments, which works while each service uses a few. It would accept 48 plans with none listed, which is the test's case.
