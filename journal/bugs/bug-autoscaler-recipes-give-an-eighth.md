# The autoscaler recipes asked for an eighth of the replicas

**Found by:** A tester, which is a model, at 8d8512fb.

**How it showed:** Coverage fell from 85% to 38%.

**Cause:** They divided by the example's slots, and the advice is in its `--cores`.

**Fix:** The example states `--cores=1`, and both recipes divide by that.

**Test:** `TestTheAutoscalersDivideByTheCoresOfTheExamplesReplica` in cmd/ebb.
