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
