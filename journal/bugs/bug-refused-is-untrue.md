# `refused` was reported for plans that no dispatcher had heard of

**Found by:** A tester, which is a model, at 48a21cb.

**How it showed:** A plan that waited for a `Shared` value until its cutoff read `refused`, and `ebb explain` blamed the hosts.

**Cause:** The reason was inferred from the order not having been sent.

**Fix:** `refused` is set where a refusal happens: at the dispatcher's verdict, and at a full backlog. Such a plan is `late`. A request that comes past its cutoff is `no_cutoff`, and starts no plan.

**Test:** `TestAPlanThatNoDispatcherHeardOfIsNotRefused` in internal/client.

**Cost:** Prices take a late attempt for one that used its CPU, so a plan that often makes no call looks a little dearer than it is.
