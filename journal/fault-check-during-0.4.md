# The fault check, midway through 0.4

A tester, a model that wrote none of the code, ran this on 1a0ee5a. It found no bug in the product.

The history checker ran six times, over 213,926 requests and 176,480 acknowledged records. Two runs were clean. Each of the others broke one rule that is out of date:

- Two had requests that ended as `capped` after partly running, which [the SDK's page](../docs/sdk.md) allows.
- Two, of one seed, had jobs that ran in another cell. Cells now lend replicas. In the one history that was kept, all 599 such jobs were on replicas.

Of the 101 cases on records, wrong answers, replies and decisions, 98 hold. Three could not test:

| Case | Why |
|---|---|
| `bootstrap-founds-second-group` | It uses `ebb members add`, which is gone. |
| `extra-cut-short-served-enhanced` | It cannot set up its trigger. |
| `rollback-forgets-cost` | Its 64 slots now cost one core. A copy with 64 times the price holds. |
