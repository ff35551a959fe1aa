# The checker saw a stampede where there was none (K36)

**Found by** the simulator at 3,000 hosts, where deep attempts rose 1.2 times after a mass reclaim, against a check of 1.15. A fixer, which is a model, traced it.

**How it showed.** It repeats in a few seconds: `ebb lab sim lab/soak/full-size.yaml --hosts 150 --round-trip 2ms --pairs 1 --duration 28` gave 1.27.
But by the workers' own rows, requests with deep work fell from 1,067 a second to 926. Their jobs on reserved hosts fell by 5%, and their CPU by 0.5%.

**Cause.** A deep plan that is dropped gives way to a second choice on replicas, and its request's row then names only that. The checker went by the row.
So a third of the deep plans that had begun were missing from the reference. With the replicas gone there is no second choice, and all were counted.

**Fix.** In the checker, and not in Ebb. With a `plan` filter, a request counts if its row or any worker names that plan, as [the documents](../../docs/scenarios.md) said already. No scenario or limit changed.

**Does it still catch a stampede?** Each figure is the second after the notice, in one simulated pair. The limit is 1.15.

| Build | `mass-reclaim`: old count, new | `full-size` at 150 hosts: old count, new | There, deep CPU on reserved hosts |
|---|---|---|---|
| Shipped | 1.06, 0.76 | **1.27**, 0.87 | 1.00 |
| `lossRelief` of 0 | **1.67, 1.19** | **1.72, 1.17** | 1.23 |
| That, and no hold on substitution | **2.62, 1.87** | **2.39, 1.62** | 1.41 |

At 3,000 hosts, run for 28 s, the new count gives 0.80. Both broken builds still fail, by less. The new count can be under the rise in CPU, since plans that have no second choice are dropped later.

**Test.** `TestAPlanThatGaveWayToASecondChoiceWasAttempted`.

**Cost.** None to Ebb. A check with `plan: deep` over a loss of replicas reads about 0.7 of what it did.

**Wrong guess.** That the size mattered. It was the round trip, with which more deep plans are dropped: 25 hosts gave 1.22, and give 0.84.

**What is left of K36.** The late drops on real machines at 3,000 hosts, and the time that news takes at 100,000 clients. Neither can be run on one machine.
