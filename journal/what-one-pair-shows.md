# What the demo's one pair can show

## The problem

`ebb demo` printed "latency broken" on a new user's first try, on a VM that lost under 1% of its time to its hypervisor. It held in three runs of three on a quiet one.
The raw files of that run were not at hand, so the question became which cause is enough to do that.

## The experiment

Twenty seeds of the demo's scenario were simulated, one pair each (`ebb lab sim lab/demo/demo.yaml --pairs 1 --no-more-pairs --seed S`). They were run again with one feature host stalled once at 16.3 s.
A stall in one half only, as a hypervisor would make it, was put together by giving a quiet pair the stalled run's files as its treated half, and running `ebb lab check`.

| Extra work | Stall | Holds | Inconclusive | Broken |
|---|---|---|---|---|
| on | none | 20 | 0 | 0 |
| on | 200 ms in both halves | 20 | 0 | 0 |
| off | 100 ms in one half | 2 | 9 | 9 |
| on | 100 ms in one half | 0 | 3 | 17 |
| off | 200 ms in one half | 0 | 0 | 20 |
| on | 200 ms in one half | 0 | 0 | 20 |

A stall of 200 ms on one of 32 cores is 0.02% of the machine's time in a run. It breaks the verdict every time with no extra work at all, and Ebb never did by itself, even through the same stall.
So the machine is the likely cause, though that run cannot be proved. Ebb does use up some of the margin: a stall of 100 ms broke 17 pairs with it and 9 without.

Null pairs on four busy cores told nothing, because the load generator lagged in over 60% of windows.

## What changed

- The verdict stays. The demo then gives each half's excess of slow requests and its stolen time, and says what to run to settle it.
- Coverage takes about 18 s to level out, and the reclaim came at 9 s, at about half of it. It now comes at 20 s. On a quiet 32-core VM, coverage was 37% to 39% in the five seconds before it, and every promise held. The demo takes 72 s.

## The reclaim was still too early

With the later policy, three simulated seeds at 25 hosts and no events had 36% to 41% coverage from 16 to 20 s, and leveled out at 43% by 25 s. At 6 and 12 hosts they were level by 20 s.
The reclaim now comes at 26 s, and the demo takes 83 s on two cores. `TestTheDemoIsAtFullCoverageBeforeItsReclaim` fails with the reclaim at 20 s (37.7% against 43.7%). The new timing has run on real processes only on two cores.
