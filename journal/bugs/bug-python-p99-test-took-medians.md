# The test of Python's p99 took each request's median of three tries

**Found by:** A model that reviewed the tests which changed for 0.4.

**How it showed:** A median hides the rare delays that p99 is meant to show.

**Cause:** A VM's pauses count as a thread's CPU time. The first form, which was nearly the maximum of 130 requests, failed 1 run in 16 with no plan at all.

**Fix:** The p99 is again that of single requests, now 390 on each side, with the same limit of 1.1. It leaves out only the time by which the test's own busy loops overrun, where most pauses fall and no code of Ebb's runs.

**Checks:** 13 runs gave 0.994 to 1.009, 12 of them four at a time on four cores. With plans' CPU not reported it gave 1.37. With 8 ms added to a random 4% of requests it gave 1.57, and the median gave 1.26. Each of those ran once.

**Test:** `TestAPythonPlanLeavesBaselineItsInterpreter`.
