# The last check of 0.4

A tester, a model that wrote none of the code, recorded what Go and Python clients sent and got under load, and checked that with a checker of its own. **It found no breach in ten runs.** The checker caught 15 of 15 doctored records.

These counts are of the four runs at 8c62f6c. They had three zones, and three, five or split-role servers. Servers, agents and whole zones met 187 kills, 201 pauses, 44 cut links, 8 empty disks and 9 old ones.
Three more runs were of 8a0b7fe, and three of 8f072b5. It was [repeated after later changes](#repeated-on-the-last-code).

| Promise | Evidence |
|---|---|
| No failures | 712,765 replies: 398,143 from Go, 159,243 from Python's threads and 155,379 from asyncio. Fourteen requests died inside killed clients. |
| Purity | 316,593 enhanced replies and 394,123 baselines were computed again. |
| Decay | 190 cases, of which the slowest took 4.37 s. |
| Durability | Each of 539,901 acknowledged outcomes was kept once. |
| Fresh reads | 128 exports, 9 of them just after a lost disk. |
| The cap | The fullest of 41,483 sliding seconds drew 0.97 of it. |
| Stop | 11 stops of everything, 10 of a plan and 3 of a zone. They awaited 24 handlers that ignored their cancellation. |
| A reply is held at most 5 ms past its cutoff | **Not shown**, on a loaded machine. 263 replies were later. All 36 that were over 20 ms late came with a stall of their process. |

Before those runs, the tester twice loosened its rule on holds, after it had flagged 8 replies. It had allowed no wait where no plan ran, but the promise allows one until the cutoff.
One of those was a `holdout` reply that waited 94 ms for a paused relay.

The check left out p99, scale, Java, the proxy, the front, stores, TLS, power loss, damaged disks, clock steps, replacing a member, backups, prunes, upgrades and estimates.

## The guides

Another model followed the guides from a fresh clone of 8003c35. Those for Go, Python and Java, and making and importing a cluster, worked. It could reach neither PyPI nor Maven Central, so it used `PYTHONPATH` and `clients/java/build`. CI installs the Python wheel with pip.
It found [partial asyncio plans that were served](a-plan-takes-every-step.md#no-cancelling), which is fixed, and that an import leaves costs behind, which [was fixed later](identity-by-construction.md#costs-in-an-import). On a machine with more work than cores, its one `ebb demo` had timeouts, half of them before any extra work.

## Real processes

[The rows](../docs/harvest.md#real-processes) of `steady`, `mass-reclaim` and `mass-stall` are of 670a35a, before the dispatcher's congestion prices.
The one pair of `synchronized-raise` had 1.30% of a window's baseline replies over the limit, which is within chance.
One run of the recommender with `--side-call-ms 0` had a p99 ratio of 0.93 while ramping up, with 96% of requests `starved`. Its later phases were not kept.

## The outside cases

At 08044a7, all 13 repro scripts pass, and 141 of the 153 cases hold. These are the others:

| Case | Result | Why |
|---|---|---|
| `front-mixes-one-feed`, `yield-across-groups`, `dispatcher-ignores-zone` | Show their bug | They use the old way in, a gate's first seconds, or no stated zone. [Other tests](tests-changed-for-0.4.md#outside-cases-that-no-longer-run-as-written) replace them. |
| `front-takes-cross-site-writes` | Shows its bug | It looks for a sentence of the manual, which a rewrite had changed. It holds with that wording back. The product did not change. |
| `bootstrap-founds-second-group`, `pod-sees-whole-node`, `upgrade-order-not-kept`, `rollback-forgets-cost`, `extra-cut-short-served-enhanced` | Could not test | Their triggers are gone, and other tests replace them. |
| `explain-misses-empty-cell` | Could not test | The empty cell still found a host, probably by borrowing it. |
| `one-outlier-brings-harmful-plan-back` | Could not test | Its harmful plan was not withdrawn in the time that it allows. The cause was not traced. |
| `python-recorder-dead-after-fork` | Could not test | It needs the package requests, and holds with it. |

## Repeated on the last code

A second tester, also a model, agreed with both changes to the rule on holds, but noted that it tolerates 20 ms where 5 are promised. It added rules for the median hold, cutoffs and unheard gates, which nobody reviewed.

| Seed | Code | Result |
|---|---|---|
| 501 and 503 | Up to f089b1e | Passed. In 503, 3 of 174,122 replies were held over 5 ms. |
| 502 | The same | **Failed.** One of 182,705 replies, which had no plan, left 20.4 ms after its baseline. The machine's load was 43 on 32 cores, which is the likely cause. It was not run again. |
| 504 | 5989a4b, which has the last change to the product | Passed, with 7 replies held over 5 ms. |

It also followed the manual through upgrades, a rollback, imports and reports, and found three bugs. [A scan that dropped requests](bugs/bug-scan-drops-requests-at-its-edges.md) is fixed, and [a zone's stop](bugs/bug-scoped-stop-counts-no-unheard-gate.md) is a known issue. A member with an old disk and no id stays out of its group instead of exiting, as the manual now says.
Two leads were seen once each: with all replicas gone, one zone's advice merged into another's; and under `ebb limit 0%` a new leader gave no advice.

Of the 153 cases, 143 hold. The first 96 ran just before the last fix. Nine of the others are in the table above. The tenth, `idle-connections-hold-workers`, could not test because of stolen time, and held on an idle machine.
`one-outlier-brings-harmful-plan-back` holds this time. It needs a withdrawal within 15 s, which the always-valid bound does not always give.

Twelve of the 13 repro scripts pass. **`idle-streams` failed**, and did so in 4 of 9 runs in all, and in 3 of 5 at 491f93e, on a busy machine. Its coverage swings between 0 and 83% before the streams open, too, and they count as only 5% busy. So its own bug is not back, but the swings were not traced.

## What was left out

- Getting a cold `go test ./...` on two cores [under 300 s](test-time-on-two-cores.md).
- `full-size-day`, `steady` and `deep-rich` at 3,000 simulated hosts on the last code, and 3,000 timed hosts on real sockets.
- Three pairs against the peers, and the comparison on grpc-go.
- The Go, Python and Java guides on the last code.
