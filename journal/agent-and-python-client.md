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
