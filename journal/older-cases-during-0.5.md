# The outside cases, during 0.5

Testers' cases are kept outside this repository: 141 for the bugs of 0.4, 153 older ones, and 13 older scripts.

## At 9bb5e0a1, the last change to the product

Each ran once. Most shared four cores with one other case.

Of the 141, **139 hold**, and none shows its bug. Of the 153, **144 hold**. The other nine did not hold [at 0.4's last check](last-check-of-0.4.md) either. All 13 scripts pass, at 5d38938b.

| Case | Result |
|---|---|
| `holds-get-other-posts-refused`, `one-pause-starves-agents-client` | Could not test: with default settings, too few replies are now enhanced. Their replacements in bench/cases [ask for fewer](tests-changed-for-0.5.md). |
| `front-mixes-one-feed` | Shows its bug, which is a known issue. |
| `dispatcher-ignores-zone` | Shows its bug: 192 of 300 cells get a dispatcher in another zone. It states no zone. |
| `yield-across-groups` | Shows its bug: yielding work takes 50% of a busy core from another scheduling group. |
| `bootstrap-founds-second-group`, `pod-sees-whole-node`, `upgrade-order-not-kept`, `rollback-forgets-cost`, `extra-cut-short-served-enhanced` | Could not test. Their triggers are gone, and other tests replace them. |
| `explain-misses-empty-cell` | Could not test: the clients of the empty cell still found a host. `TestACellThatHasLostItsGatesIsExplained` replaces it. |

## Earlier runs

The older cases gave the same results just after tokens were encrypted. The 141 also ran at 63306ff8, and the 153 at 2802e179, on a busy machine. These three differed:

| Case | Result |
|---|---|
| `held-call-outlives-keep-alive` | 1 of 128 calls failed, as once before. [The likely cause](bugs/bug-call-crosses-idle-close-behind-proxy.md) is still open, so it can fail again. |
| `prune-frees-no-room` | 10 MiB stayed after the prune. [The likely cause](bugs/bug-round-files-pruned-outcomes.md) is fixed. |
| `one-outlier-brings-harmful-plan-back` | Could not test, there and once more at 5d38938b. It needs a withdrawal within about 15 s. In one timed run each, 0.4, 63306ff8 and 5d38938b took 14 to 16 s. |
