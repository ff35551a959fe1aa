# A Python plan's CPU delays baseline

**How it showed:** `examples/recommender/run --side-call-ms 0` had 1.35 to 1.95 times the p99 of its reference.

**Cause:** A plan's computing in the front end is added to every baseline that it overlaps. The slowest requests come in bursts, so they overlap several plans. Holding replies is not the cause: at p99, the reply's time is baseline's own.

A changed copy of the recommender replayed each 0.3 s of arrivals five times, in shuffled order, with a different plan each time. It had one worker at 50 requests a second for 180 s, on three cores of a busy shared VM. Each row has about 1,600 requests.

| Plan | p90, ms | p99, ms | Over no plan | Baseline's p99, ms | Thread's CPU during baseline, p90 | Its wait for a core, p90 |
|---|---|---|---|---|---|---|
| None | 17.1 | 28.7 | | 28.7 | 5.3 | 3.7 |
| The real ones | 21.2 | 41.8 | 1.46 | 41.8 | 8.6 | 7.0 |
| One that only waits 6 ms | 17.7 | 29.7 | 1.03 | 29.6 | 5.9 | 4.4 |
| The same with 1.5 ms of computing, and no calls | 21.3 | 39.9 | 1.39 | 39.9 | 10.5 | 6.6 |
| The real ones, at least 17 ms apart | 19.2 | 29.3 | 1.02 | 29.3 | 7.3 | 5.6 |

An earlier run, whose rows had different arrivals, gave 1.09 for the real plans, 1.18 for waiting and 1.72 for computing. So one p99 here is good only to some tens of percent, though p90 agreed: 1.19, 1.13 and 1.34. A third run shared its cores with tests by mistake, and is left out.
The worker also waits longer for a core, which it shares with the agent and Redis. That part was not separated.

**Test:** `TestAPythonPlanLeavesBaselineItsInterpreter` in cmd/ebb counts only the thread's CPU. It gave 1.33 twice before the fix.

**A wrong guess.** The earlier guess was to charge all of a plan's CPU to the local pool. That cannot be enough: the test's plan is charged in full, and the pool offers up to 75% of a core. Spacing plans kept the promise above, with a third fewer enhanced replies, but cannot help where one plan is too much, as in the test.

**Fix.** The client measures each plan's CPU time, and the agent starts a plan only if no baseline in progress would lose over a tenth of its cutoff. Feedback from p99 was rejected by reasoning: one worker needs minutes to see it. In the recommender the client measured 1.88 ms a request where the thread's whole CPU time rose by 1.63.

Old and new ran in turn with `--workers 1 --rate 40 --seconds 12 --side-call-ms 0` on three shared cores. In the phase "on", p99 was 1.26, 1.15 and 1.16 times its reference before, and 1.11, 0.91 and 0.94 after. Other phases after the fix ranged from 0.83 to 1.26 with almost no plans, which is the noise of such runs. The price is that this workload gets no plans.

Sharing one write among a plan's calls, with fewer timers and readings of the clock, cut its CPU from 3.0 to 1.9 ms. With the side call, that raised the share enhanced from 61% to 77%, in one run each.

**What failed.** One run in six with the side call had no plans at all. The likely causes, by reading, were that a cold run's time was taken for the plan's cost, and that the most valuable plan got every trial. A cold run now counts half, and plans take turns. `TestAPlanThatFitsOnlyWhenWarmIsNotShutOutEvenBesideAFavorite` covers both.
Two short runs after that enhanced 52% and 56%, with p99 at 0.99 and 1.04. The first shared its cores with tests, and had 1.31 while it ramped up. Whether the change or the machine lowered the share is not known.

## The plan's own task was never metered

The test above failed 2 runs of 6 on an idle machine. With each run of the plan logged, it failed 4 of 20, and none of 20 with no plan offered. The plan ran up to four more times after its first.
The agent had been told that those runs cost nothing, and that the last cost 8.4 ms, for a plan of 3 ms.

**Cause.** The task factory metered a task only if a plan made it, and a plan's own task is made by the client. Its time was read only at the two ends of a step. So a cancelled step was free, and a finished one paid for baseline's turns too. The test of charging computed only in `gather`.

**A second cause** was in the agent. A trial counts half, and the mean then moved by a sixteenth for each run, so a plan that costs a third too much ran for 72 requests of 1,000. If it was always late, every run counted half, and it ran for all 1,000.
Now only a whole run is halved, and the mean is a plain one until it has 16 runs. It runs for at most 12 of 1,000.

**The test was wrong too.** After both fixes the plan never ran again in 16 runs, yet two failed at a load average of 75, and so did 1 of 16 with no plan offered (1.14). A thread's CPU clock there sometimes jumps by 2 to 7 ms, and the p99 of 130 requests is mostly their maximum.
It now counts the work done during each request, plus the median of the other CPU time. Its load and limit are the same. It passed 20 of 20 at a load average of 58, and gives 1.32 to 1.33 in four runs of a client that reports no CPU.
