# Forming cells

## The problem

One dispatcher passes about 40,000 calls a second, and 3,000 cores make 300,000. A fleet that names no cells must be cut up, and every relay must cut it alike.
A mass reclaim or a rolling restart should move next to nothing, since a gate that moves loses the work that it has in hand.

## Who decides

Only the last was built. The others were weighed by arithmetic.

| Option | Cost |
|---|---|
| Each relay hashes gates into cells | A shard with 4 hosts for each cell is missing from one cell in 55, and a cell's 20 replicas vary by 22% |
| Each relay deals gates out by rank | Even, but one loss shifts every later gate. Any memory that would damp this is lost at a relay's restart, and relays then disagree for good |
| The leader sends a table | The whole table goes to each relay, and has to be stored for the next leader |
| **The leader sends each gate's cells with its lease, and its relay writes them in its record** | A new gate in a large fleet waits up to 350 ms. The directory already spreads, merges and outlives the leader, so nothing new is stored |

A pass takes the leader 0.4 ms at 3,000 gates and 19 ms at 50,000, or 51 ms from nothing (`go test ./internal/control/cells -bench Form`, on a busy AMD EPYC VM).

## Harvest

All runs are simulated, one pair each: `ebb lab sim lab/soak/uneven.yaml --round-trip 2ms --pairs 1 --no-more-pairs`, with and without `--form-cells`. Clients' rates have a sigma of 1,
and a quarter of the shards get 45% of the requests. The lab gives set cells exactly even demand. Every run kept its promises.
The dispatcher was being changed meanwhile, so compare within a row, whose runs are of one build.

| Fleet | Set cells | Formed | Change |
|---|---|---|---|
| `--hosts 3000 --cells 30`: set cells of 100 hosts | 0.618 | 0.623 | +1% |
| `--hosts 3000`: set cells of 25 hosts | 0.584 | 0.635 | +9% |
| `--hosts 300 --cells 4`: 4 hosts of each shard for 3 cells | 0.608 | 0.619 | +2% |
| `--hosts 300 --cells 2`: 2 hosts of each shard for 3 cells | 0.608 | 0.605 | -0.5% |
| `--hosts 300`, with the first dispatcher | 0.580 | 0.552 | -4.8% |
| `--hosts 100 --host-cores 4` | 0.624 | 0.623 | 0% |
| `--hosts 25 --host-cores 16`: one set cell, two formed | 0.692 | 0.667 | -3.6% |
| `mass-reclaim --hosts 300` | 0.521 | 0.577 | +11% |
| `lab/soak/rolling-restart.yaml --hosts 300` | 0.556 | 0.643 | +16% |

With `steady --hosts 125 --form-cells --random-faults 18 --duration 30 --seed 5001`, all 18 schedules kept every promise.

The gains come from the larger cells, and not from the forming. In the row that lost 4.8%, formed cells admitted more deep plans and a third of those ended late; that is the dispatcher's admission for a shard of several hosts.

## How large

At 400 hosts and commit af2aa59. `--cells` also changes the number of shards, so the second row keeps the fleet and changes the constant `Cores`.

| Hosts in a cell | 25 | 100 | 400 |
|---|---|---|---|
| Set, with `--cells 16`, `4` and `1` | 0.569 | 0.628 | 0.632 |
| Formed | 0.584 | 0.620 | 0.629 |

100 has nearly all of the gain, at a quarter of a dispatcher's core. The simulator does not charge for a dispatcher's CPU, so 400 would do worse than it shows.

## Spreading clients

Relays balance their own clients against the leader's sums, one relay at a time. A relay that balanced only its own could do nothing with fewer clients than cells.
`go test ./internal/control/cells -run Demand -v` has 30 cells, two of them 30% off the usual size, and gives the worst cell's distance from its due over three seeds:

| Clients, relays, sigma | By hash alone | After 30 s | Clients moved |
|---|---|---|---|
| 10,000, 7, 0.7 | 35 to 45% | 3.0% | 79 to 108 |
| 10,000, 7, 1.5 | 29 to 57% | 2.9% | 56 to 67 |
| 600, 40, 0.7 | 67 to 87% | 2.9% | 83 to 93 |

In harvest it gained nothing at 400 hosts with a sigma of 1: 0.620, against 0.622 with `movesPerTurn` at 0. With a sigma of 2 and `--client-message-cost 0s` it was 0.620 against 0.621.
The lab has 333 clients in a cell, and a hash spreads so many well enough. It is kept for fleets of few large clients, where a hash is off by most of a cell, and which the lab cannot make.

## What clients are told

Clients no longer dial gates, so each one's own subset gave way to one list for the cell. `go test ./internal/control/fanout -bench Push` fell from 9.4 to 11.9 ms to 8.0 to 9.0 ms, three runs each in turn.
That is little beside the write to each client, which stays as long as a loss is pushed. The reason to keep it is that a client can no longer believe a shard lost because its own four gates of it are.

## What failed

- We took cores for the measure of a cell. 25 hosts of 16 cores became four cells and lost 6.2%, and 25 of 8 became two and lost 3.3%. A cell now has 25 hosts unless it would pass 300 cores.
- The first relay to have a turn closed every gap itself, down to its smallest clients: up to 433 moves where 108 do. It now moves two from a cell.
- A new leader did not know which places were being kept, and moved 38 of 1,025 gates in a rolling restart. It now waits 30 s, and moves none.
- A restart that starts new hosts before it stops old ones still moves 17 of 1,025. Holding moves back while a pool is nearly even changed nothing, because the moves are in small shards.
- An old client was to be refused once in 10 minutes. Against the released binary that one refusal went unlogged: it came just after the warning about the relay's restart.
- We meant to run formed cells on one queue of events, which would have taken one core for the whole fleet. Epochs no longer than the fastest message keep them parallel and exact. 3,000 hosts took 8 to 12 minutes on a machine with several times more work than cores.

## The rules as they stand

Ebb aims for at most 100 gates in a cell, and half a core of dispatching load, at 25 µs a call and 1 ns a byte. It opens cells at once, and closes them after 5 minutes under half of both.

It also keeps at least 25 gates in a cell, and at most 4 dispatchers on a gate, so a small pool or shard limits the number of cells. Those two rules give way if a cell would pass 300 gates or one core.
A gate is then shared by up to 64 cells, and further cells go without its pool or shard. There are at most 4,096 formed cells, and no more than there are clients.

A relay that uses over half a core, and more than its zone's mean, passes its newest cells to other relays.

### Gates

The leader divides each pool and shard evenly among the cells, which share hosts if there are too few. The assignment survives the loss of the leader or any relay. In a fleet of over 100 gates, a new one waits up to 350 ms for its cell.

A lost gate's place is kept for 30 s, so a restart moves no other gate. A cell that loses its only host of a shard goes without for that long. A gate that does move drops its extra work in progress.

### Clients

A client starts in a cell picked by a hash. Relays then move a few clients at a time, each at most once in 30 s, to match the cells' demand to their cores.
A client is never split, so one that sends more than a cell's share overloads its cell.
