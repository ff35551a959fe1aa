# Harm that a cell cannot test by itself

A model found both of these on real processes, with a mock dependency that slowed baselines while a plan called it too often.

## A slowdown that cells share (fixed)

A cell's probe changes nothing while other cells, or clients of 0.3, go on loading the same dependency. The cell acquitted the plan, and the leader took its word. p99 stayed at 75 ms, against 51.
Now the cells' word stands only for a latency that the leader saw while they were all probing at once. Otherwise the leader probes when they have finished, or after 15 s.

On real processes, one run with five cells and one with a mix of 0.3 and 0.4 were each cut in every cell. p99 was back at 49 to 54 ms from 25 s after the harm began. Two more runs of each, before the last change below, were cut too.
One simulated pair each of `steady`, `moving-tail`, `hidden-store` and `ordinary-day` has the same harvest and p99 as before.

- At first the leader left the relapse after its own probe to the cells as well. Its watch ended meanwhile, and the plan ran for 0.88 of the time.
- Asking for 90% of the work to be stopped in one step cost `moving-tail` a needless probe: 0.533 against 0.549. Reports are about as long as a cell's probe, and showed only 85%. The rule now asks for three quarters, which is as deep as a cut, with 95% of requests in cells that see the trouble.

Where only some cells see a harmless slowdown of the whole fleet, it now costs one probe of all of them.

## A cell that starts under harm (fixed)

A cell took its first 3 s for usual. In a settled fleet its plans run at their full rate by then, so harm that they did from the start was never seen there.
Now a first level stands only if it is no worse than some time without the plans. A cell that has had no such time stops them once, for about a second.

That alone also probed after every change of dispatcher. So clients now carry the cell's levels, cuts and cutoffs to the next one. These are single simulated pairs, and other changes came between the columns.

| Harvest | Before | A probe at each start | With the handover |
|---|---|---|---|
| `controller-loss` | 0.574 | 0.543 | 0.583 |
| `tight-cap` | 0.733 | 0.690 | 0.754 |

On real processes the plan at first still failed requests at each takeover. A client dropped its cuts as soon as the new dispatcher spoke, and a relay that had served the cell before never asked again.
I mended both before a trace showed the main cause: state that was encoded between two announcements was never sent. Then the cut outlasted both relays' restarts in 4 runs of 4.

On real processes, with the tester's mock, cells with a third and with a twentieth of the traffic were started under harm. Each was cut, and only that cell.

## What is left

Six cells of 80 requests/s that share one slow dependency were cut everywhere after about 15 s in one run. In another, p99 stayed at 58 to 67 ms, against 51, for the remaining 90 s. A model of that fleet shows the likely cause. The leader looks for a slowdown in at most 1.5 s of requests, and that is too few to tell a mild one from chance.

| Baseline is slower by | Seconds of harm from 40 s to 120 s, in 16 seeds | Looking at 3 s | At 6 s |
|---|---|---|---|
| 20% | 0 | 0 | 0 |
| 15% | Not run | 0 to 67 | 0 to 28 |
| 12% | 38 to 80 | 8 to 74 | 0 to 60 |

A longer look helps, but still misses, and every probe takes as long as its look. So it was not kept. `TestAMildSlowdownThatThinCellsShareIsCut` is expected to fail.
