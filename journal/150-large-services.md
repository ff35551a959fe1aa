# 150 large services

The aim: 150 services of 16 plans and 128 segments, 30,000 gates and 100,000 clients, with no lease lapsing on 4 cores a controller, through a failover, a flood and everyone reconnecting.

```sh
ebb lab swarm --stand-ins --gates 30000 --clients 100000 --relays 65 --services 150 --plans 16 --segments 128 --served 500 --rate 3 --steady 6s --strict
```

## The limit

| The leader must | Counted | Cores |
|---|---|---|
| Price 300 times a second | 0.15 ms each, by [the solver's limit](a-cheaper-solver.md) | 0.05 |
| Read 19,500 reports a second | 1 to 3 KB each, at 100 MB/s | 0.2 to 0.6 |
| Send 19,500 terms a second | 4 KB of prices each, at 1 GB/s | 0.1 |

## Following the bottleneck

| Stood in the way | How it showed | What was done |
|---|---|---|
| A configuration could have 512 plans | It was refused | The limit is now the 4,096 stages that reports already had room for. |
| Terms of 130 KB, twice a second | Counted: 2.5 GB/s from the leader, and 200 MB/s from each relay | Patches, by the message's fields. Segments stand until they have moved by more than noise. The leader then sent 1.6 MB/s to each relay in place of 39 (`BenchmarkLeader`). |
| Saves of 20 MB, cut to 2 MB by dropping whole services' terms | By reading | Ordinary segments are left out of large saves. A save is 0.9 MB before gates, and every service keeps its prices through a failover. |
| The search for prices | 44% of the leader's CPU | [A cheaper solver](a-cheaper-solver.md) |
| Offers, while clients survey every request | At 18 requests a second for each client, decoding was 53% of the leader's CPU. No rate was known, so surveys stayed at 100%. | Relays thin offers to four times what the sample takes, and all reports share a budget of bytes. |
| The order of turns | 650 to 2,300 peers with no lease in each step | [Ordinary services take turns as equals](leases-that-wait-for-no-pricing.md) |

Compressing terms was considered and not built. The swarm's values are all alike, so it would have flattered the result, and measured values do not compress well.
Pricing large fleets once a second would halve the CPU and the bytes. It was not built, since terms must reach clients within the notice of a quiet period.

## Runs

On a quiet 32-core AMD EPYC VM, on loopback without TLS. Each controller had 4 cores, and the rest shared 20.

Before the last two changes:

| Requests a second for each client | Step | Leader's cores | A relay's renewal, p99 | Peers with no lease, at most |
|---|---|---|---|---|
| 3 | Steady, 18 s after a cold start | 3.8 | 11.6 s | All |
| 3 | The leader is killed | | 0.35 s | 1,573 |
| 3 | A flood | 3.8 | 0.29 s | 651 |
| 3 | All reconnect | | 0.80 s | 2,309 |
| 18 | Steady | 2.1 | 20 s | All. The stand-ins had filled their own cores. |

A stop was confirmed in 0.7 s, or 4.4 s with three gates cut off, and the cap held in every step. After the first step, the served service had a lease for every request.

After them, and with [overdue turns](leases-that-wait-for-no-pricing.md#what-a-tester-found), at 85b8f2a3: three runs without `--strict`, and with no warm-up.

| Run | The VM's cores waited for the host | Stand-ins' peers with no lease, at most: steady | Leader killed | Flood | Stop | Reconnect | Steady: leader's cores, memory, renewal p99 |
|---|---|---|---|---|---|---|---|
| 1 | 429 s | 29,262 | 9,837 | 6,248 | 24,638 | 48,443 | 3.7, 2.3 GB, 1.1 s |
| 2 | 148 s | 3,052 | 22,637 | 8,110 | 6,317 | 48 | 3.8, 2.4 GB, 0.70 s |
| 3 | 0.6 s | 0 | 0 | 0 | 2 | 0 | 3.6, 2.1 GB, 0.08 s |

The stop's step cuts three gates off, which may account for run 3's two. Its least lease after the failover was 0.47 s. In every run the cap held, and the served service had a lease until all controllers were killed.

**The aim held in one run of three, the only one that had its cores to itself, so it is not met with any slack.** The leader has no CPU to spare at 3 requests a second, which is about ten times the limit above. The old order of turns was not run beside these, so they do not show what overdue turns gain or cost.

Between those runs, 32 services of 16 plans on a one-core controller kept their leases in three runs of three: at least 3.5 s was left, and the core was 31 to 47% busy. A tester had seen them lapse in three of four on a starved machine. Those gates still lack the new setting, so the plans' calls failed.
