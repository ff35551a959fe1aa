# What a client costs with no plan, or with few

## The room's lock

**Problem.** Every `Do` took the room's lock twice, so four cores made no more calls than one.

**Options.** Rooms that are split by core would add their peaks, which is unsafe. A room that passes every request with no plan needs each endpoint's counts and advice without a lock, and would no longer link a request's calls. That was not built.

**Choice.** While requests come under 50 µs apart and none has wanted a plan for 10 s, they only add to a counter, for 100 ms at a time. The first that draws a plan takes a seat and is decided again, and those that have passed count against holds until they end.

Sixteen callers that never pause, with a baseline of no time, a lease and no gate, in three alternating runs on a VM whose other cores were in use:

| Calls a second | b21539d9 | Now |
|---|---|---|
| One core | 181,000; 193,000; 339,000 | 222,000; 472,000; 367,000 |
| Four cores | 150,000; 166,000; 277,000 | 786,000; 913,000; 942,000 |
| Four cores, with a nil client | 2.3 to 2.9 million | 1.9 to 2.7 million |

**The aim of a million is narrowly missed.** The load generator takes a third of the time, deciding a quarter, the meter a tenth and the counter 2%. A process that also runs plans keeps the lock, as `BenchmarkDo` does.

## The pulse

**Problem.** A timer of 10 ms ran for as long as a client had a plan in each second or two. It finds stalls, and lets Ebb's reads leave [the monitor thread](the-monitor-thread.md) asleep.

**What failed.** The first version beat once for each three plans. Below 300 plans a second Ebb's reads then woke the monitor, which cost more than the beats had. Its jitter was a golden-ratio sequence, whose sums stay so close to their mean that the beats missed a quota's stalls for 7 s.

| Plans a second | A whole client, in % of a core: b21539d9 | First version | Shipped |
|---|---|---|---|
| 1 | 1.12; 1.03 | 0.88 | 0.45 |
| 5 | 1.36; 1.52 | 1.06 | 0.81 |
| 15 or 18 | 2.32; 1.91 | 2.65 | 1.80 |
| 100 | 4.84; 5.86 | 7.55 | 6.18 |

Those are single runs on a busy VM. The last two columns ran beside the first and the second figure of b21539d9.

**Choice.** Two speeds. From 20 plans a second, where the two costs meet, it is as before. Below that it beats about every 200 ms, at random, and a beat that is 4 ms late makes it quick for a second or two, as does a starved request.
Reads leave the monitor asleep while the pulse is quick, or while no plan, `Record` or gate awaits them, since they can then wake none of the user's code.

`go test ./internal/base/pulse -run '^$' -bench Idle -benchtime 20x`, three runs: 0.086 to 0.098% of a core when slow, 1.26 to 1.53% when quick, and 0.024 to 0.026% with no pulse. On a VM that lost a third of its time it stayed quick.

**What it gives up.** A client with few plans finds a recurring stall later: after about one beat in the share of time that is lost, or a second for a fifth. The simulator runs the same `Pace`. With seed 771, `busy-vms` kept p99 at 0.99 times the control's, and harvested 0.150, against 0.101. `stolen-fleet` had 0.98 times, against 1.01.

## The agent's memory

Each open request takes about 20 KB, and 65,536 of them took 1.3 GB. The agent now admits 4,096 in all, and answers further ones at once, keeping only their seats in the room. Its memory under that load was not measured again.
