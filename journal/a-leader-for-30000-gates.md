# A leader for 30,000 gates

**The problem.** At 30,000 gates, under a stated limit of 50,000, renewals took seconds and nobody had a lease. The leader answered every gate's claim four times a second, under the same lock as the policy. Every gate's record went to every relay each second, from each controller.

`ebb lab swarm --stand-ins` repeats this. It has real controllers, one real relay with its share of real sessions, and stand-ins for the other relays. A stand-in runs the shipped state machine, but its peers have no sockets, and it does not read the news of other relays' gates.

## The roofline

At rest no gate has anything new to say, so the directory needs no traffic. The leader must answer 65 relays four times a second, read 1.5 MB/s, and price one market twice a second. By estimate that is about 0.07 cores: 0.03 for the messages, 0.01 for decoding and 0.03 for prices.
With 150 services it must read about 20,000 reports and solve 300 markets a second, which is about 0.5 cores.
The results below are three to four times those floors. The largest part that need not be there is the forming of cells, which still visits every gate once a second.

## What changed

| Change | What it removes |
|---|---|
| [Relays alone enforce caps](one-mechanism-for-caps.md), so a gate's allowance depends only on its pool, and its relay can renew it | 120,000 claims a second. Traffic of leases fell from 7 MB/s, while failing, to 1.6 |
| Records are sent only when they change, and stand while the stream that brought them does | All 275 MB/s of directory traffic |
| The policy and the forming of cells have their own locks. A lease runs from the policy's last step as well as from the last quorum round | Renewals' waits for both |
| A relay keeps one request in flight, and the leader answers only the latest | The queue of stale requests under overload |

They landed together, so only the traffic can be put down to single changes. A stop still hears from every gate: the leader asks for all claims once, and takes a gate to be working until it has answered or its relay's lease has ended.

## Measured

One service, on four shared cores that also run the load. At 30,000 gates there were three runs of each, alternately, and at the other sizes one.

| Gates, clients, relays | Renewal p99, before | After | Leader's cores, before | After | Directory, before | After |
|---|---|---|---|---|---|---|
| 3,000, 10,000, 7 | 40 ms | 2 ms | 0.22 | 0.11 | 3.3 MB/s | 0 |
| 10,000, 33,000, 22 | 67 ms | 5 ms | 0.50 | 0.18 | 36 MB/s | 0 |
| 30,000, 100,000, 65 | 15.2, 13.2, 14.8 s | 20, 9, 17 ms | 0.85 to 0.94, starved | 0.24 to 0.28 | 271 to 289 MB/s | 0 |

[Sizing](../docs/sizing.md#a-large-control-plane) has the runs with 150 services on 32 cores.

## What failed

- **150 services at full size did not fit on four cores** beside their load. Leases lapsed, and each lapse is news that adds to the load. Smaller samples, fewer reports and shared names (pricing's setup fell from 13% of the leader to 6%) did not change that.
- **1,000 relays with 50,000 gates never settled** on four cores, and the leader reached 5.8 GB. The limit is now 256. That many passed every step there with 20,000 clients, though a mass reconnection took 23 s.
- A relay that was given all 16,000 peers at once did not recover on four cores that it shared with them. It did with 12,000, and with 16,000 on 32 cores.
- With the policy out of the lock, a new leader answered before the policy had seen that the saved cutoffs were recent. Attempts fell to between 29% and 47% for a second. A relay's first request to a new leader now waits for the policy.
- With a cap for each service, recounting slices took 15 ms under the renewals' lock at the limits. Keeping each relay's sums made it 0.8 ms (`BenchmarkConfirm`).

## Not built

Changes still go to every relay. Sending a relay only its clients' cells would save little, since clients pick relays at random: 1,500 of them are in nearly all of 100 to 300 cells. Taking bulk news from one controller and not three would save two thirds, in a mass reconnection only.

## After the last fix to shares

Three more runs with 150 services kept every lease and the cap; [sizing](../docs/sizing.md#a-large-control-plane) has them. Only the first had idle cores, and only it met the aim of 100 ms for a renewal's p99. The three runs before the fix had 76 to 86 ms at rest.

## At the limits

These are runs of `ebb lab swarm` on a shared 32-core VM.

| Limit | Options | Until all had reconnected |
|---|---|---|
| 16,000 peers of one real relay | `--clients 15700 --gates 300 --relays 2 --steps relay-kill` | 1.2 s |
| 50,000 gates and 256 relays | `--stand-ins --gates 50000 --clients 20000 --relays 256` | 3.0 s |
| 256 caps, in 255 services | `--stand-ins --gates 10000 --clients 33000 --relays 22 --services 255` | 0.8 s |
