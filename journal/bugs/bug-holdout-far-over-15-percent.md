# With several live plans, far more than 15% were held out

**Found by** a tester, which is a model.

**How it showed.** With eight plans in doubt and the pool idle, 28% of requests ended as `holdout`.

**Cause.** Trying each other plan takes a control arm from the winner's requests. Those came on top of the winner's own holdout.

**Fix.** The client keeps all control arms together within 15%. Trials of other plans get at most half of that, and the winner's holdout the rest. Tokens carry the chance that was used, so estimates stay unbiased.

**Test.** `TestAllControlArmsTogetherKeepToTheHoldout` in `internal/client/choose`.

**Cost.** With four or more plans in doubt, the winner's holdout is 8.8% where it was 15%, and each other plan is tried less often, so their values take longer to settle. Nothing else was tried.
