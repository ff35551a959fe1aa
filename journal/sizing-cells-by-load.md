# Sizing cells by load

**Problem.** A cell had at most 300 cores, which assumed that calls grow with cores. With 3,000 hosts of 64 cores that made 640 cells. Each had one replica and reached 30% of the shards. Payloads were not counted at all.

**Design.** A dispatcher counts 25 µs for each call and 1 ns for each byte that it is offered. A cell aims at 100 gates and half a core of that load, and stretches to 300 gates and one core rather than share gates widely.
The same fleet now has 12 cells at 300,000 calls a second, and 26 if they carry 143 Gbit/s. Every cell reaches every shard (`TestCellsFollowTheLoadAndNotTheSizeOfHosts`).

| Where to measure | Verdict |
|---|---|
| The relay's CPU time | Not built. A call costs six times as much on an idle relay as on a busy one, so small cells would look busy and split further. |
| Clients or gates | Not built. Those of 0.3 would report nothing, and gates never see refused calls. |
| The dispatcher | **Chosen.** |

On real processes, 12 clients with answers of 400 KB at 2,000 calls a second got a second cell about 10 s after reaching that rate, on the other relay, with no wrong or failed request. The limit was 0.75 cores in that run.

## The limit

These are single simulated pairs of `ebb lab sim steady --hosts 50 --host-cores 8 --form-cells --duration 40`, whose load is 1.65 cores. Each shard has two hosts.

| Most load in a cell | Cells | Harvest |
|---|---|---|
| The old rule, by cores | 2 | 0.657 |
| 0.4 | 5, by the rule | 0.624 |
| 0.6 | 3 | 0.635 |
| 0.75 | 3, by the rule | 0.631 |
| None | 2 | 0.655 |

We first took the loss at 0.75 for an overloaded dispatcher, and lowered the limit. It was the opposite: a third cell made cells share their shards' hosts. The old rule's 300 cores were really 1.25 cores of load.
The limit is now one core, which gives two cells here and is the most that a one-core relay has passed. The simulator does not slow a busy dispatcher, so it can only show the cost of small cells.

A small cut of `big-hosts` (`--hosts 38 --shards 2 --duration 36`) harvested 0.779 by the old rule and 0.795 by the new, in one pair each. The full scenario was not run.

## Spreading cells over relays

A relay keeps its oldest cells up to the mean load of its zone's relays. It tells the others that another dispatcher may do better, which SDKs of 0.3 already obey.
The table has the busiest relay's load over the mean, in a model (`go test ./internal/control/cells -run Spread -v`, 20 seeds).

| Relays, cells | By hash alone | Limit at the mean (chosen) | Limit 10% over the mean |
|---|---|---|---|
| 3, 12 | 1.43 | 1.17 | 1.23 |
| 10, 30 | 1.98 | 1.49 | 1.51 |
| 10, 100 | 1.57 | 1.23 | 1.24 |

We expected no relay to be more than one cell over the mean, which would be 1.16 in the last row. It is more, probably because a client tries only three relays and then returns to the first.
An assignment by the leader could be even, but the leader does not know the addresses by which clients reach relays.
