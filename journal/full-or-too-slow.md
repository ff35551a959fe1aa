# Full, or too slow?

`ebb explain` now replays sampled requests through a model of the pool's queue, to tell a full pool from a plan that is too slow, and to say what each remedy would gain. A model wrote the code, the tests and this entry. All figures are from virtual time.

## The problem

A tester, which was a model, tried Ebb on a real service. Explain's largest row was "its hosts had more valuable work, or it could not have finished". Those have opposite remedies, and the runbook's was to add replicas, which were 96% idle.

## The options

| Option | Result |
|---|---|
| The dispatcher gives its reason for each refusal | Not built. It needs a new ending in four clients, and does not say what would help. Nor does it cover requests that prices keep out, which are most in a full pool. |
| Compare each request's cost with its cutoff, and call the rest "full" | Rejected on paper. It calls every plan that splits too slow, and ignores that one slot refuses work while it is mostly idle. |
| Replay the requests that want the plan through `advice`'s queue: as the pool is, and with any number of slots | **Chosen.** Those that fail in both are too slow. The same replay gives the gains. It took 8 to 14 ms in `steady`, on a crowded machine. |

Gates now report the most parts that a request was split into, and a twin's reason for holding back.
What the replay does not account for keeps its old row, so a hung host or a resting gate is called neither.

## Does the advice come true?

`TestExplainTellsFullFromTooSlowAndWhatWouldHelp` runs real servers, asks, makes the change, and counts again. These are points of coverage, said and then gained, with `EBB_TEST_SEED` at 7, 8 and 9, which nothing was tuned on.

| Service, with a cutoff of 20 ms | Coverage | Twice the replicas | A longer cutoff | A split |
|---|---|---|---|---|
| 25 ms, on 8 idle replicas | 21% | 0, 0, 0; 1, 1, 2 | 57, 58, 60; 64, 57, 57 | 64, 61, 61; 63, 63, 60 |
| 9 ms, on one full replica | 38% | 27, 27, 26; 30, 32, 30 | 2, 2, 1; 3, 2, 0 | -7, -7, -6; -8, -6, -8 |
| 31 ms in 4 parts, on 4 full replicas | 47% | 28, 26, 26; 25, 28, 26 | 5, 4, 5; 4, 5, 5 | -5, -4, -5; -3, -4, -3 |

Not measured: real processes, plans that compete for a pool, plans of several stages, and batching servers.

## What failed

- **A free delay.** The replay fits one delay, for trips and for costs that vary, so that it gives the measured coverage. In a full pool that took up the queue model's own error, and called 17% of requests too slow where 2% were. The delay is now bounded by the share of the loss that the pool does not explain.
- **Gains that could not be negative.** A split on one full replica lost 7 to 9 points where explain said 0.
- **Charging every part its fixed cost.** A plan that already splits has that in its learned cost, so a finer split was said to lose 12 points and lost 3.
- **An infinite pool.** The gaps between arrivals overflowed the precision of the cutoffs, so all was "full".

## What a second tester found

That tester, also a model, gave each of four endpoints its own plan, on real processes. One run before and one after:

| Plan | Before | After |
|---|---|---|
| On a full pool | Callers exclude 42% | The pool is full, 68% |
| No gate | Callers exclude 89% | No live gate, 100% |
| Healthy | Callers exclude 78% | Held out, 15% |
| Sleeps 150 ms, with a cutoff of 56 | Callers exclude 89%. It costs 74 ms, and a cutoff of 93 ms would gain 3 points | Too slow, 85%. It costs at least 47 ms, and no gain is forecast |

- **Other endpoints.** Their requests now count for no cause. Within an endpoint, requests that are not offered the plan rank by what they would gain, which is nothing while the offered ones get nothing. The sample decides which endpoints offer a plan, so one that is too rare to be sampled is missed.
- **Calls that are cut off.** The 74 ms was no measurement, and not even a bound: `cost.Whole` guesses it from the time at which a call was cut off. Prices keep that guess. Once most calls are cut off, explain shows the time that they ran. We rejected a forecast of "at most", since at that cost every request fits.
- **Starts and tests.** Explain guessed that a start ended 10 s after the fleet's, and called all else "a moment ago". Cells report neither starts nor tests, so the leader now follows each plan's throttled share: a hold that began in the start is the start until it ends, and a later one is a test. A new cell's start therefore reads as a test. To have cells say which it is would need a field in every client's report, and was not built.
- **A twin that tries again.** Each try opens its pool for a moment, and explain then blamed 81% on earlier prices, in one of five looks at a real twin. That share is now the twin's.
