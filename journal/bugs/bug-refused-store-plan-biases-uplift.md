# Refusals left the treated arm, and a helpful plan was shown as harmful

**Found by:** A tester, which is a model, during the work on 0.5.

**How it showed:** A plan called a model and then read a store. Its true uplift was 0.1, and `ebb value` said -0.21 (-0.26 to -0.15). With no shards, 39% of replies said `shard_busy`.

**Cause:** A refused booking takes a request out of the experiment, which is fair because held-out requests ask for one too. But a plan that was admitted, and then found the model's queue too long, got the same verdict.

**Fix:** A plan that was told to start stays treated, and ends as `refused`. A relay with no lease, which also refuses only treated orders, answers a booked plan as if it had no host.

**Tests:** `TestAPlanThatIsRefusedAfterItsAdmissionStaysInTheTreatedArm` in place, and `TestARelayWithNoLeaseDoesNotSendABookedPlanToItsSecondChoice` in internal/dispatch.

**Cost:** Such a request gets no second choice.
