# Every scenario once on real processes, with the dispatcher

## The problem

Three pairs of all 15 scenarios take nearly three hours of the standard rig. There was about half of that, so most got one pair: `ebb lab run SCENARIO --pairs 1 --no-more-pairs`, at 2145e9a.
One pair shows a failed request, a wrong answer or a lost record. It seldom settles latency. For 40 minutes in the middle, the VM's host was also short of CPU.

## The runs

No request failed, and purity, decay, durability and the cap held wherever they were exercised. Harvest is with the latency gate ignored. `steady` and `dispatcher-faults` are in [the manual](../docs/harvest.md).

| Scenario | Seconds stolen: treated, control | Void windows | Latency | p99 ratio, whole and worst window | Harvest |
|---|---|---|---|---|---|
| `moving-tail` | 1, 0 | Under 5% | **broken** | 1.02, 1.26 | 0.576 |
| The same, with two more pairs | 345, 430 | 66% | inconclusive | 0.84, 1.26 | 0.527 |
| `value-drift` | 5, 1 | 0 | within chance | 0.96, 1.08 | 0.594 |
| `bottleneck-shift` | 1, 0 | 0 | within chance | 0.96, 1.05 | 0.517 |
| `deep-rich` | 2, 1 | 0 | within chance | 0.94, 1.09 | 0.544 |
| `mass-reclaim` | 5, 1 | 6% | inconclusive | 0.98, 1.07 | 0.559 |
| `thin-traffic` | 34, 41 | 33% | inconclusive | 0.94, 1.06 | 0.741 |
| `gray-failures` | 214, 113 | 89% | inconclusive | 1.11, 1.14 | 0.425 |
| `mass-stall` | 177, 45 | 93% | inconclusive | 1.37 | 0.328 |
| `synchronized-raise` | 338, 223 | All | inconclusive | 1.12 | 0.304 |
| `controller-loss` | 263, 221 | 99% | inconclusive | 1.17 | 0.419 |
| `ledger-faults` | 500, 358 | All | inconclusive | 1.25 | 0.336 |
| `off-peak` | 350, 129 | All | inconclusive | 1.44 | 0.379 |
| `tight-cap` | 227, 14 | 85% | inconclusive | 1.52 | 0.635 |

Three more starts were stopped in their first pair, with no result: `mass-reclaim` at 2 ms, to keep a copy of files out of it; `moving-tail` with the next seeds, for time; and `thin-traffic` on an earlier build.
That build also ran one pair of `dispatcher-faults` beside a compiler, which put p99 at 1.33 times the control's.

## What they show

- **On a host that is short of CPU, extra work does harm, and the limiter does not prevent it.** In the last seven rows the treated half always lost more time and always had the worse p99. The lab calls each inconclusive, but seven in a row are not chance.
  A loss that is there in the first seconds [counts as usual](one-limiter.md#stolen-time), and these were. A loss of over a few percent should probably hold extra work down, whoever began it. That would cost harvest on every noisy VM, and was not tried.
- **`moving-tail` broke from 12 to 17 s**, with 2.21% of requests over the limit, during its overload and not at its fall. The slow requests had mostly attempted nothing.
  Hosts are then about 80% busy, which is just where a gate closes. So the frames of extra work may cost baseline more than the simulator charges. The hypervisor also took 20 ms from a shard just before. The cause is not proved; closing at 75% is the first thing to try.
- **`dispatcher-faults`** was within chance after three pairs, and broken in another second after five. Most of the excess is one quarter of a second in one pair, in which a process of clients picked requests up 28 ms late. Controls had such pauses too, of up to 16 ms in those seconds. Their cause is not proved. The first interleaved run then held, at 0.974, so the lab put the break down to the machine. No null run was made.

## Three pairs each

Nine scenarios then had three pairs, at 3b3d039 or 20574c2, and [the manual](../docs/harvest.md) has them. Five held. The other four had 7 to 19% void windows, and there was no time for more pairs or interleaved runs.

- **`moving-tail` is not the gates' threshold.** Its five worst windows had ratios of 1.16 to 1.28, and in four of them reserved hosts ran no extra work at all. Others ran down to 0.89. The worst pair lost 80 s to the hypervisor against 40. So closing at 75% would change nothing, and was not tried. One window is broken in two pairs, so it cannot be put down to the machine.
- **`steady` gave 0.633, against 0.685 at 2145e9a.** Its halves lost up to 34 s, and the control's p99 was 6% higher. `sched_yield` costs about 0.5 µs a slice, or 1%. The builds were not alternated, so what the new restraints cost is not known. A first run, at 3b3d039, timed out 430 requests in a control and gave 0.602.
- **`controller-loss` gave 0.342** while its treated halves lost 65 and 140 s. That is probably the price of [never excusing a heavy loss](one-limiter.md#a-heavy-loss-is-never-excused). Its p99 ratio was 1.04, where it had been 1.17 on a host that was shorter still.

Two starts were stopped in their first pair, with no result: `off-peak` for a new build, and `value-drift` for time.
One pair of `steady` at 4424a47, the last change to the product, gave 0.623. Its p99 ratio was 0.87, with one window within chance.
