# A killed gate's last work is missing from the cost

A gate reports its work about twice a second, and once more as it drains or closes. One that is killed takes what it has not reported with it.

No design makes that count exact. Take two runs in which a gate gets a job and is killed a moment later. In one the job had run, and in the other it had waited behind baseline. Nobody else has seen a difference, and a report for each
slice of work would only move the gap, at the price of a frame each time.

| Option | Why not |
|---|---|
| The dispatcher counts the jobs that were answered | It would have to know which of them the gate's last report covered, and that goes through another relay. It still misses jobs that were cancelled or running, and it can be killed too. |
| The leader assumes that the gate went on as before | That replaces a known small undercount with a guess, in a figure that is given as measured. |

The gap is at most about half a second of one gate's extra work for each kill: 0.014% of the cost of a replica that is killed once an hour. Caps are counted before work is sent, and value comes from the ledger, so neither is affected. It is now a stated limit.
