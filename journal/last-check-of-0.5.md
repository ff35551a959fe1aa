# The last check of 0.5

A tester, which is a model and wrote none of the code, recorded what Go, Python, Java and front clients sent and got under load and faults. It checked that against the promises with a checker that is kept outside this repository.

## On the last code

Another such tester ran that checker at ee06f9b1. The only later change to the product undoes the fix that this check broke. It allowed the reason `crowded` and tokens of 245 characters, as the manual does. **The hypervisor took 45 to 55% of the machine's time**, so few replies were enhanced.

| Seed, seconds and options | Requests | Enhanced | Outcomes checked | Rules broken |
|---|---|---|---|---|
| `505 70 split import` | 54,163 | 1,698 | 21,803 | 0 of 108 |
| `901 70 five tls prune` | 41,583 | 992 | 11,491 | **1 of 109** |
| `902 70 hung import slow` | 60,577 | 8,856 | 39,092 | **1 of 106** |
| `903 60 patient prune` | 36,561 | 7,800 | 22,084 | 0 of 111 |

None had a lost record, a wrong reply, a request that Ebb failed, or a broken cap or stop. The demo ran, and could not judge latency.

- **Both broken rules say that no client stays cut off after a heal.** In 901, Java got `no_capacity` for half its requests. In 902, leases shrank for 10 s and then lapsed for 2 s, with no fault or election. An earlier run of 505 did the same on crowded cores. The cause is not known, and neither was run again on quiet cores.
- Replicas that stalled and then died kept a cap from healthy ones for 30 s. [That fix](bugs/bug-stalled-backend-draws-late.md) is undone.
- Holds of 5 ms, latency and the guides were not checked on this code. Before stalls were excused, 162 to 311 replies a run were held longer.

Leads from the other testers of the last fixes, with no test:

- With about 5,000 idle withdrawals, a new leader's table of segments was full, and a busy segment got almost none of the plan for 5 s.
- `ebb limit 5%` left a store under 1% of its capacity for over a minute. `ebb status` understates a plan that runs only in a thin zone.
- `--ledger-lost` beside a ledger that lacks only its identity and log imports no rows, and does not say that its tables are there. By reading, it can give the signing key early if the target fails in mid-copy.
- With a cutoff longer than a lease, a second choice got a later deadline than the first, twice.
- By reading: Java waits only 1 s for a left spool file to be read. Two Python scans with equal cursors can swap servers. A proxy's drain can miss a connection that it is replacing.

The rest of this page is the check at 9bb5e0a1.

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

These were seen or read by that check's testers. Each now has a file in [bugs/](bugs), but for the plan that served after a client's start, which did not repeat, and the cost of a limit with `or:`.

- Mending a ledger database stalled for over 110 s on large damaged blocks, on crowded cores. Damage in two tiny tables once left a group down with no splice.
- Just after an import, about 12% of returning users had another hash, in one timed run for half a second. A withdrawn plan served 7 to 19% for 2 s after an import or a client's start.
- From reading: the first estimate after a rebuild can clear the upload of a restore that is in progress. Late outcomes from before an import might end a withdrawal. Python's shared reads may fail with the plans' replica, as Go's did.
- A plan that every gate refuses for its failures mostly reads `late`.
- A limit of 20% left a store's plan 0.5 of 140 reads a second. With `or:`, a plan's limit of 90% cut enhanced replies from 936 to 240.
