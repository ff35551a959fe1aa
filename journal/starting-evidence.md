# What we knew before writing any code

## The problem

A ranking service has idle CPU on its reserved hosts and on replicas that can vanish at any moment. It would like to
spend both on better rankings. The obvious ways of doing so hurt the requests that they were meant to help. Before the
project began, a queueing model and some throw-away programs were run on a shared 32-vCPU machine with Go 1.26.8.
They were not repeated for this page; later entries measure the real system.

## How to wait for optional work

Model: 50 one-core hosts, 8 ms of baseline in three stages, all replicas stalled at once.

| Option | p99 against no extra work, after the stall | Before it |
|---|---|---|
| Call the heavy model instead, fall back at 100 ms | 2.3 to 4.3 | 2.3 to 4.1 |
| Run baseline beside it, wait until the deadline | 2.1 to 4.1 | 2.3 to 4.1 |
| Run baseline beside it, wait only until baseline's own p99 | 1.00 | 1.00 |

Only the third keeps the promise, and it keeps it with no failure detection at all. It costs the median, which rose 1.1 to 2.0 times.
On real processes a cutoff at p99 less 1 ms still broke the worst window (1.13), and 0.9 times p99 held (1.06). A cutoff that
follows the last second or two broke it too (1.14 to 1.43) when a slow spell ended. Hence 0.9 times a *low* recent p99.

## Whom to serve

| Option, in the model | Harvest at half load | At peak |
|---|---|---|
| Prices on value, one part, random host | 0.32 to 0.34 | 0.40 to 0.49 |
| The same, four parts, better of two hosts | 0.49 to 0.53 | 0.54 to 0.60 |
| Best fixed coverage | 0.65 | 0.54 |
| Prices on value times the chance of finishing | 0.70 to 0.73 | 0.72 to 0.76 |
| Ceiling from noisy hints | 0.93 | 0.91 |

The wrong guess was that prices alone would beat chance. At half load they lost, by buying large plans that missed the cutoff.

## Sharing a host

Ordinary goroutines took a third of the idle CPU and raised p99 by 30 to 60%. The kernel's idle class was fine on one core and up to 1.5 on four.
Slices of 50 µs that give way to baseline held p99 on one core, and on four only with a core kept free, which left 50 to 58% of the idle CPU.
`runtime.Gosched` between slices doubled baseline's median when every processor was busy; [one-core-polling](one-core-polling.md) has the cause.

## Where the value leaked

A rough rig with fixed coverage used 67 to 84% of the replicas but only 5 to 10% of the reserved hosts' spare CPU. Between 7 and 25% of
deep attempts finished, four parts did worse than two, and a unary gRPC call cost a host 0.3 to 0.56 ms. That led to
[late-binding](late-binding.md) and [lanes](lanes.md).

The rig itself needed care. Burning a fixed number of iterations broke the gates in 122 of 216 pairings of a control with itself.
Burning a fixed time on the core broke none.

## Storage

etcd's Raft on pebble acknowledged 200,000 records/s with a p99 of 10 ms and failed over in 0.43 s. hashicorp/raft was a little faster,
embedded etcd filled up in minutes, and NATS took longer than a lease to fail over. None of them kept 100 acknowledged batches when a
stopped node came back beside one with an old disk. So the library is stock and the start-up rules are ours.

## Others' work

Ranking systems that price compute per request (DCAF, RL-MPCA, MaRCA) assume that capacity stays. Local controllers (Twitter's quality
factor, Brownout, the Go limiter libraries) know neither value nor a global budget, and learn only by being hurt. Doorman's leases run on the wall clock and
take minutes to settle. Their public bug reports gave a list of failures to test for, which is in [docs/guarantees.md](../docs/guarantees.md).
