# The last check of 0.5

A tester, which is a model and wrote none of the code, recorded what Go, Python, Java and front clients sent and got under load and faults. It checked that against the promises with a checker that is kept outside this repository. 9bb5e0a1 has the last change to the product.

## Load and faults

Eleven runs of 60 to 90 s had 509,250 requests. The first was at 4e497c98, and the rest at 9bb5e0a1. They had groups of five, TLS, prunes, imports, hung handlers, stalling stores and changing configurations. **None had a lost record, a wrong reply, a request that Ebb failed, or a broken cap, lease or stop.**

- **One promise broke:** [capped plans stop for 6 s](bugs/bug-capped-plans-wait-for-new-leader.md) when the lost relay is also the leader.
- Tokens had 144 to 238 characters, and 0.4's rule of 220 would have failed five runs. That is [a cost of encryption](bugs/bug-token-reveals-its-request.md).
- Two runs that spoil the history to test the checker ended in faults of the harness. Once those were mended, it caught 44 of 44 and 43 of 43 in kept histories.
- One of those faults took an empty answer of `ebb value` after an import for a pass. So earlier runs with an import, 0.4's too, never checked that report.

## Holds

Two runs had one server, 175 requests/s and no faults, on five cores of their own. None of 24,350 replies was held over 5 ms past its limit, and the worst was 2.28 ms. Of those, 2,036 were held to their limit.
Idle sleepers on those cores woke over 5 ms late 20 times, so a longer run could show a miss. Under faults and pauses, 0 to 111 replies a run were over 5 ms before stalls were excused.

## The manual

From fresh clones, the demo, the Go and Python guides and the front's example worked at 9bb5e0a1. The three-machine recipe and the runbook's stop, limit, replace and override worked at 331a5671. A demo on a crowded machine could not judge latency. Go's modules were fetched first, and pip used conda-forge's hatchling.

## Not checked

Latency, harvest and scale, most estimates and withdrawals, full and damaged disks, `rebuild`, clock steps, upgrades, refused roles, Kubernetes, the proxy's `--baseline`, and gRPC through the front.

## Leads

These were seen or read by the last testers, and have no test.

- Mending a ledger database stalled for over 110 s on large damaged blocks, on crowded cores. Damage in two tiny tables once left a group down with no splice.
- Just after an import, about 12% of returning users had another hash, in one timed run for half a second. A withdrawn plan served 7 to 19% for 2 s after an import or a client's start.
- From reading: the first estimate after a rebuild can clear the upload of a restore that is in progress. Late outcomes from before an import might end a withdrawal. Python's shared reads may fail with the plans' replica, as Go's did.
- A plan that every gate refuses for its failures mostly reads `late`.
- A limit of 20% left a store's plan 0.5 of 140 reads a second. With `or:`, a plan's limit of 90% cut enhanced replies from 936 to 240.
