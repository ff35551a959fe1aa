# Letting hosts ask for work

## The problem

On the first rough rig only 7 to 25% of deep attempts finished, and four parts did worse than two. A part sent to a random host at 65% load
finds it busy two times in three, and then waits out a busy period whose spread is larger than its mean. A client sees 18 requests a second,
so whatever it last heard of a host's queue is many busy periods old.

## Options

| Option | Result |
|---|---|
| Send to a random host, or the better of two by old news | Measured only on the rough rig ([starting-evidence](starting-evidence.md)), and again as the peers' placement in `bench/peers`. |
| Probe several hosts, then send to the best estimate | Not built. It takes as many messages as tickets do, and picks by a guess of the wait where tickets pick by the wait itself. |
| **Tickets: the first host with a free core gets the payload** | 64% of begun deep plans finished on the first real run, and 74% now. Heavy keeps the replicas 94% busy and wastes 1%. |

Tickets also turned out to be the failure detector that matters: a frozen, slow or distant host simply loses the race.

## Tuning

Each constant was moved alone in the simulator, on three scenarios written for the purpose (peak load, half load, and one where deep is worth most),
with a seed that no shipped scenario uses. The figure is their mean harvest. One pair each; runs differ by about 0.01, and the third scenario by 0.03.

| Change from 0.514 | Harvest | Kept |
|---|---|---|
| Longest part is 12% of the time left, not 25% (more parts) | 0.543 | 14% |
| ... 40% | 0.487 | |
| Tickets at 2, 3 or 6 gates, not 4 | 0.491, 0.500, 0.524 | 4; with more parts, 6 and 10 gained nothing and p99 rose 1 to 3% more |
| Ask more gates after 10% of the slack, not 40% | 0.534 | 15% |
| Send a part that is short of time straight to a replica | 0.526 without, 0.485 with more of it | no |
| Order a shard's parts by value, not deadline (later sweep) | 0.572 against 0.573, with more waste | no |

## Wrong guesses

- That the reserved hosts' CPU was the limit. Serving hosts stay three quarters unused. The limit is the feature shard; see [what-limits-harvest](what-limits-harvest.md).
- That tickets are free because they burn nothing. See [ticket-allowance](ticket-allowance.md).
