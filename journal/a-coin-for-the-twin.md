# A coin for the twin

## The problem

The twin's first guard reckoned harm. At each look it counted baseline's threads that had no core, and charged extra work's CPU time. That had three faults:

- It could not tell a neighbor's or a hypervisor's delay from its own. On a busy machine the FAISS and LightGBM drill served no deeper list in three runs.
- It was blind to memory bandwidth. One run had baseline's CPU up by 14%, and p99 at 1.56.
- It had never been raced. It convicted on four cores in three runs of three, which left 6, 7 and 11% of the spare CPU served, and on one core too (11%).

## The design

The sidecar tosses a coin for each spell of 100 ms, and a spell that loses freezes the copy. Two signals are read from the kernel: how long baseline's threads waited for a core, and baseline's CPU time.

Each signal has three bets on guessing the coin, for small, middling and gross effects. What extra work may add is first taken off the spells that had it. Nothing else knows the coin, so a bet's gain is a martingale on any machine. It is floored, as in a CUSUM, and a gain of e⁸ is a verdict.

One spell in 32 is off. The odds become even at a gain of e^2.5, or when waits are well over twice those of the spells that were off. In the latter case spells also shrink to 25 ms.

A verdict keeps a quarter of the cores free, then half, and only then rests. Keeping one core of four free took a quarter off the harvest (42 to 31%) and a third off the added waits (3.0 to 2.0%). For a server with a pool of threads it took nothing off the waits, and the next verdict must then follow.

**Why not `internal/harm`.** It bets in the same way, but on slices of a shared clock and on requests' latencies. A sidecar in the idle class cannot read a clock's edge on time, and sees no request. [The fleet's trial](only-a-coin-convicts.md) still stands behind this one, and it alone judges stolen time that extra work draws.

## The limits

`bench/twin race side=20`, four cores, runs with under 2% stolen. Waits are a share of baseline's CPU time. The host's calls have a p99 of about 14 ms, and requests 35.

| Added waits | p99 of requests, against no extra work |
|---|---|
| 1.0 to 1.8% | 1.00, 1.00, 1.01, 1.01, 1.03, 1.04, 1.05, 1.07, 1.09 |
| 2.8 to 3.4% | 1.02, 1.03, 1.03, 1.04 |
| 3.8 to 4.3% | 1.04, 1.05, 1.06, 1.06, 1.08 |

One ratio is good to about ±0.04. The two highest in the first row had 1.5 to 2% stolen. Beside the last, a set-up with next to no extra work also had 1.09.
With no side call, so that the host's call is the whole request, 0.8 to 1.6% gave 0.99 to 1.06, and 3 to 4% gave 1.06 to 1.21. A rise of 9% in CPU gave 1.12 at the host, and 1.05 for requests.

So both limits are 2%, times the jobs' time over the host's slowest calls, which makes about 3.5% for the table above. I first allowed half as much again, taking the cutoff for 0.67 of p99. It is 0.7 to 0.9, and the third row passed.

## In a model

`go test -v ./internal/host/twin`, 40 seeds, at 60% load.

| Harm | Median time to a verdict | Slowest |
|---|---|---|
| Waits of 100%, from the start; beginning later | 0.8 s; 0.5 s | 1.2 s; 0.8 s |
| The same beside a neighbor that adds 30% in bouts | 0.9 s | 1.8 s |
| Waits of 10% | 1.4 s | 2.4 s |
| 14% more CPU, four cores; 32 cores | 37 s; 5.5 s | 113 s; 16 s |

| No harm | Time with extra work | Verdicts an hour |
|---|---|---|
| Quiet | 96% | 0 |
| A neighbor | 94% | 0.6 |
| Baseline's own waits are 60% | 93% | 1.95 |

**The cost.** Gross harm now lasts about a second at half its dose, where the old guard ended it in 50 ms. A copy that always harms runs for 1.05 s in two hours. The coin takes 3 to 7% of the harvest.

## On real processes

- **The drill**, on a machine of 8 cores with a load of 13: 50 to 58% of requests got a deeper list in its later steady phases, and 3% in the first 24 s. No twin held back, and none of 13,680 requests failed or was wrong.
- **Copies that slow each other** (`--always --for 90s work=cache,load=0.45,side=20,place=idle`): `slowing` kept one core free, then two, and then rested, with 10% stolen. `work=memory` beside it does not slow baseline on that machine (CPU ×0.98 to 1.01), and got no verdict. So the first bad run did not repeat.
- **Missed.** 9% more CPU got no verdict in 50 s of work. A server of 16 threads on four cores, whose own waits of 55% rose by 8 points, got none in 90 s, and had a p99 of 1.14 in another run.
- With up to 14% stolen, `harmful` came only on four cores with no cgroup, where the twin does add about as much as its limit.

## What failed

- **Summing every thread's waits.** On one core, Go's monitor thread waits for 60% of baseline's time. Capping a thread at twice its own CPU still doubled the figure. Now threads that ran under a fifth of the busiest are left out, and the guard's figure agrees with the benchmark's. So a delay to a thread that only accepts calls is not seen.
- **Plain sums for the metrics.** Most spells that are off fall in bad times, so they showed 15% off against 5% on. I took that for a bias of the test, which has none. The sums are now weighted.

## Next

Count baseline's calls, for instance by its sockets' segments. CPU for each call should be about four times less noisy than CPU for each second.
