# Seeing harm that no gate owns

## The problem

On [many machines](at-scale.md) p99 was 1.1 to 2.8 times the control's, and nothing backed off. Requests that attempted nothing were slower too, so baseline itself was being slowed.
A gate's quiet spells cannot show that: while one gate rests, the front ends and the network are as busy as ever.

To work on it, the simulator got machines that 28 clients share, on which every message takes its turn (`--client-message-cost`).
At 140 µs, `steady` then shows what the real runs did: p99 1.24 to 1.43 times the control's in every 5 s from the tenth second on, with no gate complaining.

## Options

| Option | For | Against |
|---|---|---|
| Compare with the time before extra work began | Free | The reference is stale within minutes, and any rise in load reads as harm. It is kept only as the sign that asks for a spell. |
| Each front end watches its own scheduling delay | Acts in milliseconds | It sees one of the three suspected causes. Not built, so not measured. |
| Each client rests at its own times | No clock needed | A machine holds many clients, and a network holds all. Nothing shared is relieved. Not built. |
| **All clients rest together, by the lease's clock** | Sees any cause, with a live reference | Costs harvest, and takes seconds |

The leader lists the spells in the terms 2 s ahead. A formula in each client would need no notice, but clients with older terms would then disagree on which spells exist.
Each spell is compared with the 250 ms on both sides of it, so a ramp cancels out. One that falls in a lull of arrivals is dropped.

The cut goes through prices, so the lowest value goes first. It starts from the CPU in use, since halving a limit that does not bind does nothing.

## What we got wrong

**A spell is twice as noisy as we assumed.** We allowed three times the variance of independent requests, which gave 7% at 25 hosts. Findings with no harm varied by 12 to 17%:
125 ms holds 190 arrivals, give or take 7%, and at peak load that moves everybody's queueing.

| At 25 hosts, with no harm | Runs with a false cut | Requests in spells after warm-up |
|---|---|---|
| 7% a spell | 2 of 33, going by their spells (`controller-loss` fell from 0.53 to 0.47) | Up to 5.2% |
| **14% a spell, or the variance between spells if more** | 0 of 80 | 0 to 1.3% |

**One spell cannot confirm a sign.** With the honest noise, lifting an operator's limit raised the median 1.37 times, and went unnoticed for the 40 s left in the run.
Asking for four spells at every sign would cost too much under bursts. But load that rises shrinks extra work, so a slower baseline *with more extra work* is a specific sign, and only that gets a round.
The same lifting (from 2%, two seeds) is then cut after 8 and 13 s.

## What it does

`ebb lab sim steady --pairs 1 --client-message-cost 140us`, with and without `--no-spells`. p99 over the control's, in 5 s bins:

| | 0 to 5 s | 5 to 10 s | After that | Share of requests enhanced |
|---|---|---|---|---|
| No spells | 3.11 | 1.75 | 1.24 to 1.43 | 0.26 |
| Guard | 3.11 | 1.63 | 1.01 to 1.06 | 0.05 |

The first bin includes every client dialing its lanes through the same machines. [The real runs](at-scale.md#many-machines) are kept apart.

## What it does not do

- **The first 7 to 14 s of harm are not prevented**, so the lab still fails such a run as a whole. A slow start would have to take over 30 s to stay behind the evidence, on every fleet. [One was built later](bugs/bug-k11-unsafe-start.md).
- At 25 hosts and 100 µs, the median is 1.2 times the control's and p99 about 1.09. One seed of two was cut, and the other never. On real machines, 1.13 at 25 hosts was missed too.
- It cannot see a queue that takes longer than a spell to drain, on a few hosts. That is how [`bottleneck-shift`](at-scale.md#the-failure-in-bottleneck-shift) still fails on many machines.
- It cuts further than it must. It aims at an excess of 4%, where the promise allows 10%, because it cannot tell 10% from 4% in a few spells.
- The cutoff needed no rule of its own. It is the least p99 of a minute, and the cut comes well within that.

## A baseline with two speeds looked like harm

An [independent check](independent-check.md) saw the guard hold extra work under 12% for five minutes, with no harm. One baseline in 16 took 45 ms there, and the rest 5 ms.
The p95 of a spell's few requests often fell on the quick side of that step, and the p95 of the many beside it did not. That is a bias, so more spells only made the guard surer.

A larger variance alone would have left the bias. The spell is now compared with what a sample of its own size, drawn from the time beside it, would give, and that scatter bounds the variance from below.
In `TestTheGuardJudgesABaselineWithTwoSpeeds`, false cuts went from six of eight cases to none. All eleven simulated scenarios gave the same figures as before.

With half of 300 requests/s slow, neither version saw baseline slowed by up to double within 30 s. The test asserts only the absence of false cuts there.

## A machine that stalls looked like harm

On shared VMs Ebb [cut its own extra work in half of the pairs](peers.md#against-the-finished-dispatcher), to as little as 7% of requests, and gained no latency by it. That put it behind the peers.

The first guess was the test for stolen time. With the limiter's state logged on seven VMs, that test cut once in two runs of `steady`, by half and for 14 s. It could not explain repeated cuts.
The cause was in the comparison. The time beside a period was four times as long as the period, so it held a stall four times as often, and its p85 to p95 were then far up. A stall inside the period counted the other way, but was clipped. More periods only made the test surer, and a cut could not clear it.
We found that by reading, and showed it in a model. The runs that lost harvest had kept no log, and those seven VMs did not stall so.

The model has no harm. About every 0.7, 1.3 or 2 s, a stall of 150 ms makes requests two or four times as slow. Each of those six cases had 2 minutes of rounds without a break, at one seed.

| A period is compared with | Cases with a false cut | The worst case's mean share |
|---|---|---|
| All the time beside it | 4 | 0.28 |
| Each of four equal spans, and the mean is taken | 3 | 0.78 |
| The same, and the median | 1 | 0.78 |
| **The mean, with the spread among those spans as the least variance** | 0 | 1 |

Real harm is still cut within 40 s under those stalls (`TestStallsThatAreNotExtraWorksDoingBringNoCut`). Of the 15 simulated scenarios, only `moving-tail` moved by over 0.002: from 0.529 to 0.555 (`--pairs 4 --seed 300`).

## The schedule in 0.4

A quiet period lasts 200 ms, or four times p99 up to 2 s, and is timed by the lease's clock. The leader compares baseline's time at the clients, in its body and its tail, with four equally long spans just before and after.
A machine that stalls by itself is as likely to do so in any of them, so that does not count as harm.

| When | Quiet periods |
|---|---|
| A version of a plan first runs, or runs twice as often as it has been tested at, unless the safe start is watching that | A round of four, 0.8 s apart. Up to 16 while their mean points to harm. |
| Extra work grows while baseline's median rises 10% | A round |
| The median rises 10% by itself, or 100 s pass | One, within 0.4% of the time |
| The findings point to harm, or a cut for it is in force | One round after another |
