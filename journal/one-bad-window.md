# One window of a mass reclaim broke the latency promise

## The problem

At c356533, `mass-reclaim` failed on a shared VM. In the first pair (seed 1003), 172 of 4,970 baseline replies from 78 to 83 s were over the limit. The other two pairs added 29, and the pooled 1.34% is still broken.
The raw files went with the VM, which was the mistake: only the summary had been printed.

## What was looked at

`first-working` had broken on the same seed from 76 to 81 s, so the first guess was a burst in that trace. A *spell* below is a quarter second in which 20 or more baseline replies took over 56 ms, and 15 ms more than in the pair's other half.
Replies that were merely held to the cutoff are left out. The failure had about 130 such replies.

| Question | Finding |
|---|---|
| Does the trace do it? | No. On a quieter VM the same seed had no spell in that window, and the run passed. |
| Does Ebb cause spells on a quiet machine? | None with extra work in 28 pairs of nine scenarios. The controls had two. |
| Do those shared VMs cause them? | Yes, in both halves. In 12 more pairs there (`--no-detection`, two builds), the controls had two, one of 53 replies and 189 ms. The treated halves had six. Five of those were in one run, while the VM waited 26 s for its host; that run, of dd64540, failed. |

So a pause of the VM could have done it, and the gate sees a pause only when it lands in the treated half. But that is not shown for this window, where the VM's wait was a usual 4.5 s in nine minutes.
The passing run does not cancel the failing one. Both are in [the table](first-working.md#every-scenario-on-quieter-machines), and nothing was changed.

## What it did turn up

A front end was over 10 ms late in picking up a request in 598 half seconds with extra work, and in 73 without. In an earlier trace, such stalls of 12 to 18 ms were garbage collections on the clients' one core.
They are too short to be this failure, but they use up the margin that would absorb one. Allocating less for each attempt is the next thing to try.

## Running that seed ten more times

Reusing the buffers of frames and calls took a client from a collection every 15 s to one every 23 s. The guess about collections was mostly wrong, though: see [the waker](rig-lag.md#the-waker-ran-ahead-of-the-clients).
The builds before and after both changes ran seed 1003 alternately on a shared VM, one pair a run, with each core's stolen time sampled five times a second.

| Build | Verdicts | Worst window | Seconds stolen from the treated half |
|---|---|---|---|
| 65df068 | inconclusive, pass, **fail**, inconclusive, inconclusive | 1.34, 1.09, unbounded, 1.11, 1.14 | 61, 0.3, 80, 0.9, 6.3 |
| 0d4cb6f | pass, five times | 1.03, 1.09, 1.07, 1.05, 1.09 | 0.3, 0.4, 1.6, 0.5, 3.2 |

The older build drew the noisy minutes, so this does not rank them. In its failure, p99 was 869 ms and requests failed.

**One control had the original failure's spell**: 132 slow replies from 78.5 to 79 s, with no extra work and no stolen time. Two other controls had spells of 56 and 65. So such a spell does not need extra work. What causes it is still unknown.

## Two more failures

**`steady`, at 9066062.** In the third pair, 145 replies were slow from 10.25 to 11 s. One serving host began no extra work from 10.18 s for over a second, so its queue was baseline's own. The hypervisor took about 5 s of CPU in those ten seconds, and 27 s in the run; 0.3 s is usual.
Which core lost it was not recorded, so the lab now records that.

Stolen time is not independent of Ebb. The treated half lost more than its control in all ten pairs above. In one noisy spell a control lost 1 s in ten, and the treated run after it 2 to 4.
Gates could back off when time is stolen. That was not built: on the rig most of the added load is the replicas', which elsewhere are other machines, and stolen time cannot be had on demand to test it. An ablation also passed through as bad a spell.

**Least-loaded routing, at 9066062**, while the VM waited 108 s for its host: p99 ratios of 1.096 and 1.297, and harvest 0.446 with the gate ignored. Control's p99 is 36 ms there, so the margin is under 4 ms. Beside the noise, five of six treated runs of two builds had a spell in their first quarter second, and no control did.
That one is Ebb's. A client dialed every gate at its first request, which is 700 dials on one core. The first dials are now spread over a second.
On a quiet VM with the same seed, replies over 40 ms in the first quarter second fell from 13 to 0 (control: 1), and the worst pick-up lag from 8.2 to 0.5 ms. That is one treated half before, from a run stopped to make the change.
Three pairs then passed, with harvest 0.582. The failing run's worst spells were from 4 to 7 s, which this does not explain.

## Three failures in eleven scenarios

At ffa266c every scenario ran once, on a VM whose host was busier than before. At three pairs, two passed, six were inconclusive and three failed. None was rerun.
Three starts were stopped within their first pair, with no result: `steady` because the host was busy, `steady` again for a fix, and `synchronized-raise` to study the failures.

### Stolen time is harm that Ebb does

The treated half lost more time to the hypervisor than its control in 29 of the 33 pairs: 188 s against 66 s in all. The halves alternate, so extra work draws the loss. And p99 follows it:

| Seconds stolen from the treated half, beyond its control | Pairs | Whole-run p99 ratio, median and range |
|---|---|---|
| Under 2 | 19 | 1.009, 0.921 to 1.036 |
| 2 to 10 | 8 | 1.046, 0.987 to 1.084 |
| 10 or more | 6 | 1.047, 1.018 to 1.059 |

Such a pair has used half of the 10% before anything else happens. In `off-peak` and in `value-drift`, the broken window held one pair that was losing time (26 s and 12 s in the run)
and another with a single pause of about 20 ms that also delayed the load generator.

So it was wrong to treat stolen time as the rig's noise. On a host that is short of CPU, a guest's idle time is not spare, and Ebb should give it back. [The second design below was then built](stolen-time.md).

| Design | For | Against |
|---|---|---|
| A gate stops while its own cores lose time | Local and simple | `/proc/stat` counts in 10 ms, and these pairs lost about 1% of each core. One core shows that only after seconds. A VM that always loses 2% would never harvest. |
| Gates report stolen time, and the leader cuts the pool while the sum is over its own recent floor | 20 cores show 1% within a second, and a steady loss is left alone | It needs a new field, and replicas must be cut too where they share a machine with baseline |
| Leave it to the quiet spells | Exists, and measures cause | They act on 7% after 7 to 14 s. This is 5%, and comes and goes. |

### One slow host, with nothing stolen

`mass-stall` broke by one spell of 86 replies, on a serving host that had begun no extra work since the spell started. **A control in the same run had a larger one, of 152.**
These count replies that attempted nothing and took 25 ms longer than in the other half. In both, one host's process was charged about 250 ms or more of CPU above its usual work, and no core lost over 20 ms in a second.

| Guess | Test | Finding |
|---|---|---|
| First touches of fresh memory, since both came while the heap was growing | A loop that touches pages on 28 cores; then `mass-stall` with and without a heap touched beforehand, three runs each, alternately | Wrong. A touch took 7 µs. Half seconds in which a host was charged 50 ms too much: 16 with the touched heap, and 14 without. |
| Extra work | The same runs, with [a probe](../bench/patches/where-time-goes.patch) in the burn loop | Wrong. 20 of those 30 were in controls. |
| `kdamond` delays the clients | A trace of context switches on their cores | Mostly wrong: 23 ms in 18 s. |

In most of the probe's largest spells, the burn loop was interrupted about as often as usual, but for 80 µs each time and not 30. That fits a core made slow from outside the VM.
No spell as large as the failure's was caught, so its cause is still not proved. All six of those runs passed, on another VM, with harvest of 0.531 to 0.558. They do not cancel the failure.

On a third VM, c356533 failed `mass-reclaim --no-detection` with one window at 3.24 and only 1 s stolen in that pair. The raw files were not kept. That is far larger than the spells above, and nothing shows that ffa266c, which passed beside it, is free of it.
