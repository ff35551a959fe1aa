# A plan's stop missed a call that the proxy had inherited

- **Found by:** a tester, which is a model.
- **How it showed:** `ebb stop --plan --wait` was confirmed while that plan's hung call ran behind a restarted proxy.
- **Cause:** A mark names no plan, and a plan's stop looked only at work that does.
- **Fix:** Work of an unknown plan holds up every plan's stop (`gate.Config.RunningAnyPlan`). A warm-up is no plan's, and still holds up only a stop of everything.
- **Tests:** `TestWorkOfAnUnknownPlanHoldsUpEveryStopAndAWarmUpOnlyTheWhole` in `gate`.
- **Cost:** The stop of another plan waits too.
