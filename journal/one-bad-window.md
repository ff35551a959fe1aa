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
The passing run does not cancel the failing one. Both are in [the table](../docs/harvest.md#real-processes), and nothing was changed.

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

**Least-loaded routing, at 9066062**, while the VM waited 108 s for its host. Control's p99 is 36 ms there, so the margin is under 4 ms. Beside the noise, five of six treated runs of two builds had a spell in their first quarter second, and no control did.
That one is Ebb's. A client dialed every gate at its first request, which is 700 dials on one core. The first dials are now spread over a second.
On a quiet VM with the same seed, replies over 40 ms in the first quarter second fell from 13 to 0 (control: 1), and the worst pick-up lag from 8.2 to 0.5 ms. That is one treated half before, from a run stopped to make the change.
Three pairs then passed. The failing run's worst spells were from 4 to 7 s, which this does not explain.
