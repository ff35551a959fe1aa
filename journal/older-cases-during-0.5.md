# The outside cases, during 0.5

Testers' cases are kept outside this repository: 141 for the bugs of 0.4, 153 older ones, and 13 older scripts.

## On the last code

All 294 ran at ee06f9b1. The 141 and eight others ran again at 88a0311e, which only [undoes one fix](bugs/bug-stalled-backend-draws-late.md), and is the last change to the product. Each run had a shared VM of four cores, some of which lost much time to the hypervisor. The 13 scripts were not run.

Of the 141, **135 hold in each run, and 138 in at least one**. Of the 153, 132 held in the first run, and five more in the second.

| Case | First run | Second run |
|---|---|---|
| `distant-redis-never-gets-a-connection` | **Shows its bug**, with 92% of requests `starved` | Holds |
| `dark-plan-crowds-out-live-plan` | Holds | **Shows its bug**: the live plan fell from 35% to 12%, with 35% of requests `starved` |
| `reason-hides-dropped-plan` | **Shows its bug**: 2 of 7,430 said `capped` after part of the plan had run, which the manual allows | Holds |
| `local-stage-spends-cpu-quota`, `targeted-plan-escapes-guardrail`, `waits-on-streams-not-rationed`, `status-shows-waste-with-none`, `dark-never-runs-beside-sharded-plan`, `one-outlier-brings-harmful-plan-back` | Could not test | Hold |
| `large-read-taken-for-distance`, `gates-own-codec-holds-baseline` | Hold | Could not test |
| `baseline-waits-on-its-own-worker`, `idle-connections-hold-workers`, `slow-spell-kills-plan` | Could not test: too little extra work ran | The same |
| `records-lost-pages-with-nothing-lost` | Could not test: the VMs had no Prometheus | The same |
| `closed-cap-pages`, `endpoint-label-collides`, `rollout-ignores-min-ready`, `rollout-takes-second-voter` | Could not test: they had no Prometheus or etcd | Not run |
| The eleven in the next table | As there | The two of the 141 are as there |

Before that, 21 of the 141 ran on a crowded machine, and four could not test. Two of those four could not at 9b1c04e7 either, on that machine. All four hold above.

## At 9bb5e0a1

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
