# A gate counted cores that it could not run on

- **Found by:** a model that ran the gate's tests with `GOMAXPROCS=8` in the environment.
- **How it showed:** A gate that was pinned to one core took 0.23 of it from a busy neighbor, where it should keep under 0.15. It also announced 8 cores.
- **Cause:** It counted `GOMAXPROCS`, and its least share is a share of the cores that it counts.
- **Fix:** It counts no more than its affinity allows.
- **Wrong guess:** That the tests were at fault. They first unset the variable, which hid the bug. Both now set it to 8.
- **Tests:** `TestAGateCountsNoMoreCoresThanItMayRunOn`, and `TestAGateThatWasGivenNoCPULeavesItToANeighborInAnotherSession` and its twin for cgroups, in `gate`.
