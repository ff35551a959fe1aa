# One dispatcher for a cell, in place of tickets

## The problem

With tickets, a deep reply cost its front end 110 messages and seven round trips. On real processes, a round trip of 2 ms took `deep-rich` from 0.43 to 0.20 ([before-dispatch](before-dispatch.md)),
and front ends used two to three times the control's CPU. Tuning tickets had gained 4% in all. `bench/patches/tickets.patch` restores them, on the commit "Schedule each cell's extra work in one dispatcher".

## How it was tuned

In the simulator, on four cases written for the purpose, with seeds of their own: peak load at 0 and 2 ms, a case where deep is worth most at 2 ms, and peak load at 2 ms with no replicas.
A random search over 31 constants (224 settings) found a flat optimum: it gained about 0.005. The rules matter, and their constants hardly do.

Each row changes one thing from the design of the time. Four seeds each; a case's figure is good to about 0.005, and the mean to 0.003. They are on the commit "Tune the dispatcher, tell it less of baseline", where each was a switch.
`bench/patches/dispatcher-switches.patch` restores the switches, on the commit "Keep only the dispatcher's rules that gain".

| Change | Peak | Peak, 2 ms | Deep, 2 ms | No replicas | Mean | Kept |
|---|---|---|---|---|---|---|
| None | 0.642 | 0.607 | 0.463 | 0.326 | 0.509 | |
| No reports of idle cores | 0.530 | 0.511 | 0.282 | 0.041 | −0.168 | Reports |
| One part | 0.562 | 0.527 | 0.318 | 0.228 | −0.101 | Parts |
| A step stays where baseline has paused it | 0.618 | 0.577 | 0.414 | 0.194 | −0.058 | Moving |
| It moves, and the first copy is cancelled | 0.630 | 0.577 | 0.413 | 0.204 | −0.053 | Keeping both |
| Every sharded plan is admitted | 0.602 | 0.547 | 0.361 | 0.327 | −0.050 | Admission |
| Oldest first, with no lean to value | 0.634 | 0.609 | 0.443 | 0.288 | −0.016 | The lean |
| Parts return to the front end after each stage | 0.643 | 0.604 | 0.436 | 0.293 | −0.015 | `Chain` |
| Hopeless plans are not dropped early | 0.628 | 0.592 | 0.458 | 0.308 | −0.013 | Dropping |
| No last-moment move to a replica | 0.639 | 0.606 | 0.429 | 0.325 | −0.010 | The move |
| Replicas are fed 4 ms ahead, not 1 | 0.633 | 0.605 | 0.459 | 0.305 | −0.009 | 1 ms |
| ... 0 ms ahead | 0.631 | 0.591 | 0.470 | 0.331 | −0.004 | 1 ms |
| No second choice once a plan has begun | 0.626 | 0.596 | 0.467 | 0.321 | −0.007 | Second choice |
| Always four parts | 0.628 | 0.606 | 0.464 | 0.317 | −0.006 | By time left |
| Chances from the formula alone, not learned | 0.640 | 0.598 | 0.461 | 0.321 | −0.005 | Learning |
| A shard reports idleness, not the size of its queue | 0.639 | 0.600 | 0.461 | 0.316 | −0.005 | The queue |
| Each cell of the estimator learns alone how far to pool hints | 0.636 | 0.597 | 0.463 | 0.321 | −0.005 | Sharing |
| Second copies do not wait behind first ones | 0.642 | 0.605 | 0.467 | 0.311 | −0.003 | Waiting |
| A shard's job leaves no room for its siblings | 0.638 | 0.604 | 0.466 | 0.319 | −0.003 | Removed |
| All hosts report the size of their queue | 0.643 | 0.608 | 0.463 | 0.317 | −0.001 | No: p99 rose from 1.020 to 1.029 times the control's |
| Two copies at once near the deadline | 0.645 | 0.608 | 0.459 | 0.320 | −0.001 | No |
| Earlier stages go first | 0.643 | 0.608 | 0.468 | 0.319 | 0 | No |
| Light parts never go early to an idle replica | 0.645 | 0.612 | 0.466 | 0.313 | 0 | Removed |
| No queueing at a busy host when there is slack | 0.637 | 0.611 | 0.469 | 0.324 | +0.001 | Removed |
| Plans that will not get a core are not refused early | 0.649 | 0.613 | 0.464 | 0.320 | +0.002 | Refusing: the median is 1.256 times the control's, not 1.279 |

Letting a replica run its jobs as they come, not by deadline, then took the median from 1.256 to 1.221 at no cost in harvest. Cell sizes are in [forming-cells](forming-cells.md), the cutoff in [falling-tail](falling-tail.md),
and payloads in [dispatcher-speed](dispatcher-speed.md).

## Who dispatches

Assignment by the controller was considered and not built. It needs relays to advertise an address, which is a new setting, and a leader for every takeover. Ranking relays by a hash needs neither.
Its costs are an uneven spread of cells over relays, and two dispatchers for about a second when one returns.

## Scenarios written afterwards

`ebb lab sim bench/scenarios/unseen-NAME.yaml --round-trip 2ms`, three pairs. All kept every promise. The tickets' simulator charged hosts less for a frame, which favours them.

| Scenario | Tickets: harvest, median | Dispatcher |
|---|---|---|
| dear-baseline | 0.538, 1.38 | 0.659, 1.23 |
| two-parts | 0.282, 1.35 | 0.477, 1.29 |
| many-replicas | 0.643, 1.43 | 0.722, 1.18 |
| bursty-slow | 0.472, 1.42 | 0.631, 1.26 |
| wide-hosts, `--hosts 13 --host-cores 16` | 0.578, 1.37 | 0.745, 1.27 |

## What is left

A linear program with true values, given exactly the replica and shard time that a run at peak and 2 ms delivered, gets 0.69 where the run got 0.60. Noisy hints are about 0.02 of that gap, holdouts and exploration 0.01,
and the rest is that the shard's idle time comes when it likes. The rest of the way to the oracle is capacity: calls and interrupts take a sixth of a replica, and a shard's window is so short that a quarter of its nominal spare time is used.
A cutoff a tenth longer gains 0.015.

## Wrong guesses

- That a paused part should be handed back. Cancelling the first copy loses nearly all that moving gains: baseline's pauses are often short, and the copy has a round trip to make up. The price of keeping both is waste, 20 to 28% of extra CPU, most of it on hosts that would be idle.
- That the first stage should go first, to keep the shard fed. It lost 0.011 while two copies were the most allowed, and nothing later. Serving hosts are as contended as shards.
- That a second choice would be the large gain. It first gained nothing, because admission still priced a failure as a total loss.
- That the early figure for waste, 9%, was right. The checker counted all work for an enhanced request as used.
- That a host closed by baseline is a lost host. On separate machines shards ran at 75%, closed now and then, and 3% of requests lost their second choice.
- That the dispatcher could share two cores with the rest of the control plane on separate machines. There it got 0.20 to 0.24, and with eight cores 0.59.

## Details of the design in 0.4

A plan in one part costs its front end two frames. A chain in four parts costs nine, however many stages it has. A slow plan costs one more.
Answers of the last stage that are under 32 KiB leave together, in one write, unless one is an error.

When baseline takes a job's core for longer than about two round trips, the gate says so and the step also goes to another host, three in all at most. The first answer counts, and the others are cancelled.
So **a handler may run more than once**, and the losing copies count as waste. Work that draws on a cap with a price is not copied, and nor is a step whose handler may forward to it:
any step of a plan that has not called that stage itself in the last 10 s, or whose handlers have.
A stage with `or:` goes to a replica 1.5 ms before the last moment at which that can still finish, and up to 3 ms sooner still if its own pool is busy. The replica is one of the three hosts, and gets priced work only if no other host has it.
A job on a host with two spare cores stays there, unless baseline takes its core.

Each client tells its dispatcher how its baselines fared, at most every 150 ms, and every 1.25 s while it attempts no plans. The dispatcher runs its cell's [governor](../docs/policy.md#the-governor) on those reports, and measures the cell's own p99 and any sudden fall in it.
It sends the resulting cuts and cutoffs to its clients, which keep to them for 5 s unless they are repeated.
