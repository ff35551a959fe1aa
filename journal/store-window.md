# A window for stores that have no gate

**The problem.** A tester, which is a model, ran deeper lists on Redis beside a busy neighbor. None of nine pairs kept p99, and the worst was 7.5 times the control's. The leader is a second away, and a cap is one fixed number.

**The choice.** Each dispatcher limits the plans in flight at a store, by the time that their own reads take. [The manual](../docs/stores.md#the-limit) has the law.

## The race

`bench/stores/model` is a queueing model with steady Poisson traffic. It has eight cases, each with the store at 5%, 15% and 50% of baseline's time. The shipped law there is the dispatcher's own code.
Work is the mean share of what the best fixed rate did in hindsight. A run is broken if p99 rose by over 10% in any 5 s. These seeds were not tuned on.

`go run -C bench ./stores/model -size 200 -seed 301 -n 10 DESIGN...`

| Design | Broken of 240, at 1,500/s | Work | Broken, at 200/s | Worst rise | Work |
|---|---|---|---|---|---|
| `cap`: the best one before the surprise | 90 | 66% | 82 | 450% | 79% |
| `cellwindow`: a window that follows baseline's reads | 0 | 55% | 12 | 16% | 53% |
| `window`: one that follows plans' reads | 0 | 49% | 43 | 20% | 63% |
| and pauses after a slow read (`shipped,distance=0,giveup=0`) | 0 | 48% | 31 | 20% | 61% |
| and gives up a plan whose read was far too slow (`shipped,distance=0`) | 0 | 46% | 3 | 12% | 57% |
| **and allows for distance (`shipped`)** | 0 | 58% | 3 | 12% | 68% |

`cellwindow` does more where the store is 15% of baseline's time and half busy: 46% against 36% at 1,500/s. It does less beside a neighbor, 59% against 84%, and needs a message for every baseline read.
A store a third of baseline's time away got no work without the last rule, and 58% with it.

## What failed

- **Taking the quickest read for the distance.** It looked good at shares of 5% and 15%, the only ones that it was tuned on. At all three shares it broke 58 of 240 runs at 200/s (seeds from 201), since a large read passed for a long trip. Requiring reads at rest to agree brought that to 14.
- Cutting in proportion to a read's lateness, and longer rests, each halved the broken runs for a sixth of the work. Slower growth from the floor cured none.
- **Offering a window 2.5 times its room.** A window admits plans as they come. With the governor's latency alarms off, `wide-store` harvested 0.32 at 5 times, 0.38 at 2.5, 0.41 at 1.5 and 0.41 at 1.1 (one pair each).
- **A threshold of 15% or 20% of p99** broke the promise on the median in `wide-store`. Growing faster gained nothing there.
- **The slow start mistook the window's own delay for hidden harm**, and stopped at a quarter of the safe rate on Redis. It now judges growth as beside a nearly full queue. Applying that to plans that do not read the store too took `wide-store` from 0.336 to 0.388.

## In the simulator

`ebb lab sim wide-store --pairs 3`, at 25 hosts. The caps ran with `feature_hosts: hidden` and the governor on.

| Limit | Latency promise | Deep replies | Harvest |
|---|---|---|---|
| The window | holds | 17.3% | 0.395 |
| A cap of 3% of peak requests | holds | 3.2% | 0.242 |
| 4% | holds | 4.2% | 0.239 |
| 5% | inconclusive | 6.3% | 0.292 |
| 6% | broken | 7.1% | 0 |

The aims were 0.45 and twice the best safe cap. The window has 1.6 times its harvest, and 2.6 times its value from the deep plan. The median is what binds: the store is left four fifths of its spare time.

Every promise also held in one pair each at 500 and 3,000 hosts. Harvest was 0.314 and 0.316, and p99 at most 1.041 times the control's.

## On real processes

**`wide-store` broke the latency promise in its one pair on 32 quiet cores**, before the last changes to prices and growth. In the second after the neighbor began, p99 was 1.235 times the control's. Harvest was 0.282. Three pairs on four shared cores kept the other promises, and could not judge latency.

`bench/stores` runs Redis. Its first full run could judge nothing. Eight runs went at once on a virtual machine whose cores waited for their host about half as long as they ran, and the Ebb server shared the front end's process.
Runs with almost no extra work differed from their controls by -7% to +550%, and low fixed rates often did worse than high ones. At a share of 5% Ebb served 0.4 to 12.5 plans for 100 requests, probably held back by the slow start described above. At 15% and 50% it served at most 0.7.
The server now has its own process.

The second run had quiet cores, with three or four runs at once. Each entry is plans for 100 requests, and the worst window's rise in p99, at a share of 5%. Every answer was right.

`go run -C bench ./stores --cores 16 --seed 11 steady/5/ebb,22,28 cost/5/ebb neighbor/5/ebb hot/5/ebb`

| Case | Seed 11 | 12 | 13 | 14 |
|---|---|---|---|---|
| Steady | 28.7, +2.5% | 18.8, **+80%** (s) | 20.1, **+16%** (s) | 30.0, +2.9% |
| Steady, a fixed 22 | 21.7, **+11%** | 20.4, **+231%** | 19.5, **+199%** (s) | 21.5, **+96%** (s) |
| Steady, a fixed 28 | 25.8, **+252%** (s) | 27.3, **+41%** | 26.0, **+517%** (s) | 26.3, **+278%** (s) |
| Doubled cost | 14.2, +4.2% | 7.8, +2.8% | 9.1, +3.7% | 14.9, +3.6% |
| Neighbor | 0.0, **+638%** (s) | 17.1, -4.1% (s) | 2.9, **+164%** (s) | 1.5, **+52%** (s) |
| Hot shard | 1.1, **+119%** | 19.0, +4.0% | 3.4, **+136%** | 4.7, +2.5% |

**Only 9 of Ebb's 16 pairs kept p99 within 10%, so the promise is not shown on real Redis.** Neither fixed rate was ever safe, and Ebb did at least 85% of the lower one.
The cause of the breaks is not established. In runs marked (s) the front end stalled for 24 ms or more, as it did in every control with a neighbor. A pair's halves also ran on different cores.
Only Ebb's runs have a warm-up of 20 s, which is a further difference to remove. The window may itself be at fault: it keeps a shard about 80% busy, so a surprise of 30% overfills it until the limit has fallen.

The benchmark now runs both halves on the same cores, and opens its connections beforehand. That version has run once (seed 21), on a machine with a load average over 100, and the breaks remained:

| Case | Plans for 100 requests | Worst rise in p99 |
|---|---|---|
| Neighbor, share 5% | 0.0 | **+457%** |
| Hot shard, share 5% | 6.3 | **+49%** |
| Steady, share 15% | 5.1 | +4.9% |
| Steady, share 50% | 0.0 | **+27%** |

## The benchmark was at fault

One of those breaks had no plans at all. So the benchmark got the design `null`, which runs Ebb's server and client but offers no plan, and both halves got the same warm-up. The window was not changed in any run below.
Each entry is the worst window's rise in p99, after the plans for 100 requests where there were any. Every answer was right.

### Null pairs broke the limit too

`go run -C bench ./stores --cores 16 --warmup 1s --seed 31 {steady,neighbor,hot,cost}/5/null`, on a machine that ran nothing else. Seed 30 ran on a shared one. In brackets is the shard's use in the null half's busiest second.

| Case | Seed 30 | 31 | 32 | 33 | 34 | 35 | 36 |
|---|---|---|---|---|---|---|---|
| Steady | +0.3% | +1.6% | +0.2% | +0.5% | +0.5% | +0.4% | +0.2% |
| Doubled cost | not run | +2.6% | +0.3% | +0.5% | +0.6% | +0.6% | +0.4% |
| Neighbor | **+10.3%** (94%) | **+133%** (100%) | +0.3% (79%) | **+46%** (100%) | +0.9% (81%) | +7.6% (94%) | **+30%** (100%) |
| Hot shard | **+90%** (100%) | **+18%** (99%) | +1.2% (82%) | +7.9% (99%) | +1.0% (75%) | +1.0% (84%) | **+16%** (100%) |

- **A virtual core's speed drifts.** The load that was calibrated to 50% used 32% to 73% of a shard on the quiet machine. So the one meant to be 80% often filled it with no extra work. A read now holds its shard for a fixed time a key, which gives the stated 50% and 80%.
- **Calibration had no warm-up.** It took a read to last 2.9 to 8.0 ms, and so made baseline's p99 106 to 293 ms. That hid queues, and made the benchmark easier than it claimed. With both changes a read is 1.05 ms, and p99 40 ms. They were not timed apart.

### Stolen time spoils a pair whatever runs

The mended benchmark first ran seven cases at once on 28 cores, whose host kept them waiting for 40% to 57% as long as they ran. All cases rose or fell together, so these runs judge nothing. The benchmark now prints stolen time.

| Case | Seed 41 | 42 | 43 |
|---|---|---|---|
| Steady, null | +27% | +217% | -13% |
| Neighbor, null | +38% | +200% | -48% |
| Hot shard, null | +36% | +131% | -27% |
| Steady | 6.0, +38% | 3.8, +123% | 9.2, -17% |
| Neighbor | 1.6, +86% | 1.2, +276% | 2.0, -37% |
| Hot shard | 0.7, +33% | 0.0, +153% | 1.7, -25% |
| Doubled cost | 2.0, +26% | 0.1, +50% | 4.9, -12% |

Five more pairs ran on a shared machine with a load average of 30 to 90, with no null pairs beside them.
The neighbor gave 3.9, **+10.2%** (seed 40); 3.7, +3.6% (44); and 4.2, +5.8% (45). The hot shard gave 1.1, **+10.4%** (44) and 3.7, +3.9% (45).

### On a quiet host all 16 pairs held

`go run -C bench ./stores --cores 24 --seed 51 {neighbor,hot}/5/null {steady,neighbor,hot,cost}/5/ebb`. The cores waited for their host for about 0.1% as long as they ran.

| Case | Seed 51 | 52 | 53 | 54 |
|---|---|---|---|---|
| Neighbor, null | +3.8% | +3.6% | +0.8% | +0.3% |
| Hot shard, null | +0.0% | +1.8% | +1.4% | +1.2% |
| Steady | 24.8, +3.7% | 22.4, +4.7% | 23.4, +3.8% | 23.7, +2.2% |
| Neighbor | 7.4, +7.4% | 5.5, +4.0% | 6.9, +3.8% | 6.2, +2.5% |
| Hot shard | 3.7, +3.8% | 3.0, +4.5% | 3.1, +6.8% | 3.3, +3.7% |
| Doubled cost | 12.3, +3.6% | 11.1, +4.1% | 11.2, +4.1% | 11.7, +4.7% |

Under steady load Ebb kept the shard 80% to 90% busy. Fixed rates, and shares of 15% and 50%, have not run on the mended benchmark.
It no longer shows how the window follows a store whose own speed drifts. Its 5 s windows also do not clear `wide-store`'s break of one second.

[Turns](store-turns.md) later replaced the count of plans in flight.
