# The outside cases of earlier releases, during 0.5

The 153 cases that predate the bugs of 0.4 ran once each, on three cores of a busy machine, just after tokens were encrypted. Later fixes have not been through them. Of those, 144 hold. The other nine did not hold [at 0.4's last check](last-check-of-0.4.md) either.

| Case | Result |
|---|---|
| `front-mixes-one-feed` | Shows its bug, which is a known issue. |
| `dispatcher-ignores-zone` | Shows its bug: 192 of 300 cells get a dispatcher in another zone. |
| `yield-across-groups` | Shows its bug: yielding work takes 50% of a busy core from another scheduling group. |
| `bootstrap-founds-second-group`, `pod-sees-whole-node`, `upgrade-order-not-kept`, `rollback-forgets-cost`, `extra-cut-short-served-enhanced` | Could not test. Their triggers are gone, and other tests replace them. |
| `explain-misses-empty-cell` | Could not test: the clients of the empty cell still found a host. It has no replacement. |
