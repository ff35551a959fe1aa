# Three gains in the cutoff

A model's study of where harvest goes found three losses in the cutoff, and left a prototype for each. Two of those were unsafe. All figures here are simulated, and builds differ by up to 0.01 by chance.

## The floor and the rise

**The floor.** Clients measured their quickest baselines against the fleet's median. As load rose, every baseline that met no queue looked like a fall. The leader now publishes the fleet's own floor, which load does not move.

**The rise.** The calmest window's p99 was raised by what the median had gained, but a fuller queue lengthens the tail more. The prototype multiplied by the median's ratio, and so also followed harm: the cutoff reached 1.02 of the harmless p99.
The ratio now counts only as far as baseline's own idle time has fallen. That made a power of 1.6 safe, which is how clients follow a fall.

`ebb lab sim NAME --pairs 2 --seed 2 --no-more-pairs --no-quiet-periods`:

| | `off-peak` | `bottleneck-shift` | `moving-tail` | `steady` | `steady`, 6 pairs of 60 s from seed 20 |
|---|---|---|---|---|---|
| Before | 0.569 | 0.478 | 0.550 | 0.646 | 0.640 |
| The floor | 0.609 | 0.476 | 0.539 | 0.637 | 0.638 |
| The rise | 0.607 | 0.470 | 0.542 | 0.631 | 0.640 |
| Both | 0.636 | 0.477 | 0.534 | 0.633 | 0.632 |

The last column has the guards on. A change of under 10% in idle time is now ignored, which brought it back to 0.639. In one pair of `off-peak` with the guards on, a power of 1 gave 0.572 and 1.6 gave 0.594, against 0.550.
Neither helps `zone-loss` much: from 48 to 60 s it went from 0.42 to 0.46.

## Watching for a fall at the dispatcher

A client has about 18 requests a second, so it must act on runs that are mostly chance. Asking it for stronger evidence gains the most, but then `light-speedup` has 1.03% over the limit.

The prototype put each client's latest baseline in its orders, and had the dispatcher drop orders early. It left no slack in `light-halving`, had one state for all endpoints, and would be unsafe behind an older relay.
Clients already report their baselines to the dispatcher, so that now watches the reports and sends a shorter cutoff. Orders are unchanged, and a client relaxes only while it is told that its endpoint is watched.

| Three pairs of 60 s, from seed 20 | `steady` | `deep-rich` |
|---|---|---|
| Before | 0.639 (six pairs) | 0.519 |
| Relaxed clients alone, which is unsafe | 0.662 (six pairs) | 0.550 |
| With the dispatcher's watch | 0.661 | 0.531 |

`light-halving`, `light-speedup`, `light-fall` and `quick-fall` hold in four pairs from seed 30, with worst windows of 1.056, 1.068, 1.093 and 1.061 times the control's p99. Before, two pairs had 1.029, 1.051, 1.081 and 1.084. Ten other falls from `bench/scenarios` hold too.

- Measuring a fall from each of the last four batches, squared, kept the cutoff short for 10 s after a real one.
- The dispatcher sends each client about one message a second. On nearly full front ends that was itself harm, so a cell in which few requests attempt plans is not watched.

## What it costs

Clients' mistaken trims had also been a margin. One random schedule of 1,800 with the watch breaks for want of it: `ebb lab sim bench/scenarios/random-9700137.yaml --hosts 12 --pairs 1 --no-more-pairs`.
A third of the clients die, so p99 falls, and the window also holds the second *before* that. No watch can act so early. That pair has 1.99% over the limit, against 1.50% without the watch, which is within chance. Six pairs hold either way.
