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
