# A cheaper solver

## The problem

The solver moves one price at a time, and at each trial it scored all 4,096 offers for all 16 plans again. In a safe start every plan has a toll, so a step made thousands of trials.

## The limit

A step must weigh each offer for each plan once, since values and chances have moved: 65,536 pairs at about 15 ns, or 1 ms. It must then choose once for each price that moves, about 24 times 4,096 at 1.5 ns, or 0.15 ms.
So about 1.2 ms for a lone service of 16 plans, and 0.15 ms for one of 150, whose sample is an eighth.

## What was tried

`go test ./internal/control/policy -run - -bench 'Pricing|DemandCurves' -benchtime 2x` gives the leader's whole time for a step, with reports and learning. It is in ms, on one core of a shared AMD EPYC VM.

| | 2 plans, 4 shards | 16 plans | 16 plans in a safe start | The same, as one of 150 | A curve for advice |
|---|---|---|---|---|---|
| 0.5 | 9 to 13 | 58 | 109 | 34 | 78 |
| With a table | 7.2 | 21 | 21 | 7.8 | |
| 0.5, two runs with about 40% of time stolen | 35, 24 | 78, 63 | 295, 202 | 83, 80 | 158, 192 |
| All changes, alternating with those | 16, 11 | 53, 22 | 54, 22 | 11, 8.8 | 46, 20 |

1. **A table** (`choose.Table`) keeps each offer's winner, and a bound on the rest. A new charge for one plan is one pass over one column, and only offers whose winner is in doubt are scored again. Demand is kept by taking those out and putting them back.
   It is exact: a test compares it with the clients' own choice, and 15 simulated scenarios gave the same harvest to three digits (seed 501).
2. **Charges only for the plans whose prices moved.** With small samples and shards, working out 32 tiers of 16 charges had become a fifth of the leader's time.
3. **No search for a load finer than one offer's.** A plan with 20 takers cannot come within 1.5% of its target, so each of its tolls was bisected to 0.1% in every sweep.
4. **A budget** of 1,000 net values for each offer. Past it the last sweeps only raise, and the next step goes on from there. It counts work and not time, so simulations stay exact.

Changes 2 to 4 were measured only together. With 150 services they took `Clear` from about 10 s to 4.3 s of a 12 s run (`BenchmarkLeader` in lab/swarm, by its profile).
Together with [the quicker start of replicas](new-replicas-at-once.md), they raised harvest by 0.001 to 0.029 in each of 11 simulated scenarios (seed 502, one pair each). I do not know which of the two did that.

## What stands in the way

The search is now about a fifth of a step, and a step is 15 to 20 times the limit. The rest is flat:

| Part of a step, with 16 plans | Share |
|---|---|
| Weighing the sample, in records of 72 bytes for each plan, and looking plans up by name | 34% |
| Measuring cutoffs, which merges and walks sketches for each batch | 20% |
| The search | 20% |
| Learning from reports | 17% |

Keeping weighed offers from one step to the next would remove most of the first, but each step changes the chances that they are weighed with. It was not tried.

The table repeats the clients' rule of choice, which the market used to call. The test of their agreement is what keeps them one rule.
