# Which steps move to a replica

A step with `or:` goes to a replica just before it would be late, and goes first there. That is right on one-core hosts, where baseline often takes a job's core. It was wrong in three other places.
All figures are harvest in the simulator, one pair for each seed, with each change alone.

**From wide hosts.** On 16 cores, light steps went to scarce replicas while their own hosts had idle cores. A job on a host with two spare cores now stays, unless it is stuck.
The command is `ebb lab sim NAME --hosts 6 --host-cores 16 --duration 50`, with seeds 11 to 13.

| Scenario | Before | After | 8 cores | 4 cores |
|---|---|---|---|---|
| `steady` | 0.648, 0.620, 0.654 | 0.675, 0.662, 0.684 | 0.586 to 0.584 | Unchanged |
| `deep-rich` | 0.691, 0.684, 0.695 | 0.715, 0.702, 0.724 | 0.606 to 0.615 | Unchanged |
| `off-peak` | 0.743, 0.748, 0.743 | 0.789, 0.793, 0.806 | Not run | Not run |

The median's ratio fell by 0.01 to 0.03.

**To a small pool.** With one replica at a load of 0.4, the moves queued behind each other and were late anyway, and so was the replica's own work. Seeds 41 to 43:

| Moves at once, for each core of the pool | One replica | `deep-rich` |
|---|---|---|
| Any number | 0.460, 0.462, 0.450 | 0.530, 0.519, 0.519 |
| One | 0.512, 0.509, 0.503 | 0.531, 0.483, 0.524 |
| **Two** | 0.492, 0.492, 0.478 | 0.530, 0.519, 0.519 |

A limit of one lost 0.011 in `deep-rich` over six seeds, so two was chosen.

**To a model server that batches.** It cannot put a job first, and a job that is nearly late keeps its batch small. [Such moves are no longer made](batching.md).

**Off peak, to a small pool, again.** One replica still delivered no more than none. With a cutoff of 25 ms, a step often has time for only one try, and that went to a replica though its own pool had an idle core.
Now it stays there, and a pool of one core takes no moves. These are true values in thousands an hour, with 1, 2 and 5 replicas, as means of seeds 7 and 8. With no replica, load 0.4 has 1,438.

| Rule | Load 0.4 | `deep-rich` |
|---|---|---|
| Before | 1,431, 1,649, 2,186 | 2,944, 3,259, 3,693 |
| No moves (**kept for one core**) | 1,541, 1,827, 2,251 | 2,937, 3,229, 3,673 |
| Moves only to an idle replica | 1,542, 1,823, 2,205 | 2,950, 3,178, 3,639 |
| **An only try stays on an idle core** | 1,499, 1,747, 2,199 | 2,947, 3,283, 3,777 |

Three pairs each of `steady`, `off-peak`, `deep-rich`, `bottleneck-shift` and `thin-traffic` moved by 0.004 of harvest at most. `mass-reclaim` went from 0.548 to 0.538, and `moving-tail` from 0.523 to 0.534.
Moves earn little at all: without them `deep-rich` lost 1 to 4% over three seeds. Removing them is worth a trial on real processes, where none of this was run.
