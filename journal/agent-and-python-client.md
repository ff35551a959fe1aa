# The agent runs `Do` for a request that another process serves

## The problem

A front end that is not in Go had only `ebb front`, which sees one model call. A tester, which is a model, got no plan at all at the front's own cutoff, and nearly every feed of 24 calls mixed two models' scores.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Outcome |
|---|---|
| An SDK in each language | Every decision would be written several times. |
| The Go SDK as a shared library | Go's runtime does not survive a fork, which Python's servers use. |
| gRPC to the agent | Java would need a dependency. |
| Frames with fixed fields, on an upgraded HTTP connection | Chosen. Plans' HTTP calls and outcomes use the same port, so any HTTP client works. |

## What follows from never waiting for the agent

- **Tokens come ahead.** A client that gives up at its cutoff has had no verdict. Without a token, late plans would drop out of the treated arm, and value would be inflated. So `HOLD` carries the token of an undelivered plan, and the ledger is told of whichever token the client says it used.
- **The verdict does not wait for baseline.** A request with no plan, or whose plan ends first, pays for no round trip.
- **A baseline that is quicker than a round trip** would never get a plan. An endpoint that has plans may therefore wait up to 5 ms for the first answer.
- **Times are the client's own**, and so are the stalls and spare CPU that limit its plans.

## Wrong guesses

- The client sees its cutoff slightly before the agent. A plan that raised for that reason was counted as failed, and blamed on a gate, in 5 of 4,000 requests. `RETURN` now says when a plan is late.
- The conformance suite first got its refusals and second choices by overloading a gate, and then by filling it with baseline. Prices kept requests away, so one took 48 s or never came, for Go too. Rare bursts of valuable requests bring both in 7 s.

## Results

Three runs on a 32-core VM, with each benchmark on its own cores. The VM's cores waited 70, 58 and 6 s for the host in them. A warm-up run that waited 511 s is left out; in it Python's large calls got no plan served.

| | Aim | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| µs added with no plan, threads / asyncio | 100 | 91 / 100 | 90 / 99 | 56 / 60 |
| The same with 16 plans, hints and 64 shards | 100 | 115 / 120 | 115 / 122 | 72 / 73 |
| Decisions a second on one core, the worst of three | 20,000 | 24,700 | 28,700 | 30,800 |
| Coverage over Go's with 1 KiB calls, threads / asyncio | 0.9 | 0.89 / 0.91 | 0.94 / 0.96 | 0.95 / 0.95 |
| The same with 256 KiB calls | 0.9 | 0.37 / 0.40 | 0.51 / 0.53 | 0.97 / 0.96 |

The coverage benchmark leaves a plan only a few milliseconds to spare. In a run on three busy cores, most of Python's loss on large calls was refusals by the dispatcher. The likely cause is that its calls arrive a hop later; that was not proved.

[The recommender](../examples/recommender) broke the latency promise when its baseline had no side call: p99 was 1.35 to 1.95 times its reference, 15 to 30 s after extra work began. Plans were being throttled by then in two of the runs.
[The cause](bugs/bug-python-plans-share-the-interpreter.md) is that a plan's computing shares the event loop with baseline.

## On quiet cores

Eight later runs had the recommender with and without its side call, and both sizes of the coverage benchmark, side by side on separate cores of a 32-core VM. They were made before reads waited for turns, and before [plans had to take every step](a-plan-takes-every-step.md). The first two were warm-ups.

| Run | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
|---|---|---|---|---|---|---|---|---|
| Seconds that the cores waited for their host | 0.6 | 0.7 | 0.4 | 0.5 | 21 | 644 | 299 | 410 |
| With the side call, enhanced | 79% | 80% | A port was taken | 73% | 82% | 1% | 14% | 28% |
| Its p99 over that with extra work off | 1.01 | 1.01 | | 1.12 | 1.00 | 0.11 | 0.63 | 0.99 |
| Without it, enhanced | 0% | 6% | 6% | 6% | 5% | 29% | 5% | 25% |
| Its p99 | 1.25 | 1.33 | 1.17 | 1.13 | 0.98 | 0.09 | 1.34 | 1.08 |
| Coverage over Go's at 256 KiB, threads | 0.89 | 0.90 | 0.86 | 0.85 | 0.86 | 0.27 | 0.07 | 0.10 |
| asyncio | 0.98 | 0.96 | 0.91 | 0.94 | 0.90 | 0.36 | 0.12 | 0.12 |
| Java | 0.93 | 0.94 | 0.90 | 0.88 | 0.94 | 0.04 | 0.07 | 0.03 |

From the last phase of run 5 on, the host was short of CPU, so those ratios of p99 mean nothing. That phase had 2.9 and 5.5.

Without the side call, p99 rose even in a run that served almost no plan. Two things take the interpreter outside its ration: a trial in each 200 requests, and the thread that posts outcomes up to ten times a second, which is idle while extra work is stopped.
Switching each by itself on two busy cores proved neither: the p99 of CPU time during a request ranged from 5.1 to 11.7 ms, and was highest with both off.

## After plans were metered whole

[A plan's own task had not been metered](bugs/bug-python-plans-share-the-interpreter.md#the-plans-own-task-was-never-metered). The builds before (c1910e6d) and after (a4f4f0e9) ran in turn on a quiet 32-core VM, after one warm-up each with phases of 0.5 s. Each run had three examples side by side, on ten cores each.
Two were `examples/recommender/run --seconds 10`, with and without the side call. The third had none, and was off for 19 s, ramped up, was on for 19 s, and was off again. No feed was mixed.

| | Before | After |
|---|---|---|
| With the side call, enhanced in the phase "on" | 67%, 85%, 83% | 93%, 91%, 97% |
| Its p99 over its reference | 1.04, 1.06, 1.04 | 1.03, 1.06, 1.08 |
| The same in the nine other phases | 1.00 to 1.02 | 0.99 to 1.03 |
| Without it, enhanced in the phase "on" | 1%, 7%, 3% | 30%, 0%, 0% |
| Its p99 | 3.08, 1.05, 1.68 | 1.50, 1.09, 1.30 |
| The same in the nine other phases | 0.96 to 1.54 | 0.97 to 1.12 |
| The third example, enhanced | 5%, 2%, 2% | 83%, 76%, 0% |
| Its p99 | 1.24, 1.06, 1.33 | 0.95, 1.07, 1.13 |
| Its p99 when off again | 1.14, 0.94, 1.08 | 0.69, 0.87, 1.07 |

Against its second reference, the third example's p99 after the change is 1.38, 1.24 and 1.05. So plans that only just fit their ration may do harm of their own. Two references differ by nearly as much, so these runs cannot say.

**The phase "on" was the worst even with no plan running.** The light model's server lives through all phases, and every run sends it the same requests. Called by itself with a callback on its collector, it made one full collection in 5,000 requests, of 92 ms on busy cores, between the 3,000th and the 3,250th. The phase "on" has about the 2,500th to the 3,300th.
That pause is baseline's own. With `gc.freeze()`, which the workers already had, the longest was 5 ms. The table was not measured again after that.

**The recorder may add a little.** One worker replayed each 20 arrivals in shuffled order with and without plans and outcomes, at 40 requests a second on three cores of a very busy VM. These are p99s in ms, of 1,000 to 2,000 requests each.

| Build | Neither, twice | Only outcomes | Both |
|---|---|---|---|
| Before | 18.4, 16.6 | 17.9 | 19.5 |
| After | 27.2, 27.7 | 26.9 | 27.6 |
| After | 23.2, 24.1 | 27.1 | 23.3 |
| After | 29.5, 27.0 | 30.1 | 46.0 |

The last figure is unexplained; one stall can cover a replay, which is 1% of that sample. With outcomes, the p99 of the process's CPU time during a request was 0.3 to 1.0 ms higher in all four. Posting once a second would remove most of that, but a killed process would lose ten times as many outcomes, so it was not done.
