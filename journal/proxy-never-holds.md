# The proxy never holds a baseline call

This replaces [the holds](servers-that-refuse-when-full.md) of 0.4 and 0.5. Testers and reviewers named here are models.

**Problem.** The proxy held a baseline call whose slot extra work had, in case the backend refused when full. It did so before every backend, since it could not tell them apart. That caused four bugs:

| Bug | Cause |
|---|---|
| A held HTTP/2 call outlasted its connection, and Node did not repeat it | No part of a call can go ahead, so the backend found the connection idle. |
| One message of 5 MiB left a server of 16 slots with one, for good: 85% enhanced before, 7% after | Any `RESOURCE_EXHAUSTED` lowered the limit at which calls were held. |
| A health check of 1 s took p99 from 104 to 151 ms, with no plan | A probe had a slot, and baseline was held for it. |
| A backend that answered every call within 4 s was unready for 34 s | A probe had 2 s, and waited in the same queue. |

**The rule.** A baseline call goes to the backend as it comes. The conduit lost its hold, its reordering of frames and its own GOAWAY. What is left to decide is when Ebb's own calls may go in.
The next three sections are the first design. [A tester then broke it](#what-a-tester-broke), which changed the probes and the proof of a queue.

## Which backends get extra work

No proxy can know of a limit before a call meets it, and with no hold that call can be baseline's. These were the options:

| Option | Verdict |
|---|---|
| No extra work until the operator says that the backend queues | The only one with no refusal at all. Every shared backend of 0.5 would stop working, and most do queue. Not built. |
| Overfill the backend with Ebb's own calls once, to see | While it is overfull, it refuses the baseline that arrives, which is worse than one refusal. Before baseline comes there is no call to send, unless `--warmup` is given. Not built. |
| Hold over HTTP/1 only | It keeps the guess of a limit, and so the second and third bugs. Not built. |
| **Refusals only:** stop at the first refusal that fullness explains | It is what `--queues` gives. |
| **Headroom:** also keep to the slots that baseline has not needed lately, until the backend has served a call behind `--slots` others | **Chosen** as the default. |

These are **simulated**, for 8 workers and calls of 50 ms, as means of five seeds of an hour (`go run -C bench ./headroom`). The ration of waits is left out.

| Baseline | Refused with no extra work | With no rule | Refusals only | Headroom | Extra work that headroom costs a backend that queues |
|---|---|---|---|---|---|
| At random, 0.5 workers busy | 0 | 1.2 | 1.2 | 0.6 | 13% |
| 1 | 0.4 | 19 | 5.0 | 3.8 | 16% |
| 2 | 70 | 547 | 74 | 71 | 1% |
| 3 | 1,225 | 3,447 | 1,227 | 1,226 | 0% |
| 8 callers, which always fit | 0 | 1,770 | 4.8 | 1.4 | 40% |

So most of the gain is from stopping. Headroom matters where a pool of callers is sized to the server, which is how one uses a server that refuses. A broken promise outweighs harvest, and `--queues` gives that harvest back.

**What got worse.** With `--slots` at its limit, a backend that refuses lost no call under 0.5, and got extra work. Now it can lose one to four in its first hour, and gets almost none. The pauses grow to 12 hours, so later hours lose fewer. That is a known issue. A gate in a Go server still waits in `Admit`, where a wait costs no connection.

On real processes, once each, a tester's two backends that refuse past 8 calls refused no baseline, and got too little extra work for the tester's scripts to count the run. Nor did a uvicorn with 8 workers and 8 callers in step get any, since it never showed its queue.

## Telling a full server from a refused call

A full server refuses most calls that come behind some number of others. An application refuses a few, at any number. So each number has a count of refusals less answers, for the calls behind at least that many, and a backend is barred when a refusal leaves one positive.
A count stays within 16 either way, so a server that changes is believed soon. Ebb's own answers count too, which is why one large call beside extra work changes nothing. The same count over open connections finds `uvicorn --limit-concurrency`.
The first bar is 10 s, and grows only if the same count is still positive at the next refusal. A quota that refuses a tenth of baseline at random bars extra work for under a thousandth of the time (`TestRefusalsThatComeHoweverFullTheBackendIsCostLittle`).
Reading the text of a status was rejected, since each library has its own.

## Probes

| | Before | Now |
|---|---|---|
| Pace | 250 ms | 100 times the shorter of the last two, from 250 ms to a minute |
| Time limit | 2 s | Twice the last probe or the slowest recent call, from 2 s to `--timeout` |
| A timeout | Unready | No extra work, but ready while baseline is answered |
| Slot | Held baseline | Needs headroom. With none, there is no probe while baseline is served. |

| Tester's case, on two cores of a busy VM | 0.5 | Now |
|---|---|---|
| Enhanced before and after one large message | 85%, 7% | 85%, 85% |
| p99 beside a check of 1 s, and directly | 151, 104 ms (the tester's) | 102, 102 ms; 106, 105 ms |
| Unready under an overload | 34 s (the tester's) | 0 s |

Two earlier runs of the first case had compilers on their cores. One could not test, and one fell from 58% to 12%, with the reasons `late` and `crowded` and no baseline call delayed. The run above had a higher priority, and 0.1% stolen.

**A wrong guess.** A backend with no headroom was at first probed every 10 s, in a lull. That got 1 call of 7,689 refused. Probably the lull was callers that had stalled, and so were about to come all at once.
The cost of never probing then is that such a backend's own "not ready" goes unseen while it serves calls.

**Not done.** `bench/cases/shared-backend` measures the first table on real processes. The machine had 38% of its time stolen, and neither version did enough extra work to compare.

## What a tester broke

A tester who had not written the code found six faults, and one in the gate. Each was reproduced once on real processes, and run once after the fix, on a VM with a load of 90 to 220.

| Case | Before | After | Test |
|---|---|---|---|
| The backend is killed after a burst, and loads for 40 s | Ready for all of 70 s; 1,445 calls got 500 | Unready at once | `TestAFailingCheckIsSeenAtOnceHoweverBusyTheBackendIsOrWas` |
| It fails its check while baseline needs every slot | Ready for all of 130 s | Unready at once | The same, and `TestAProxysReadinessIsItsBackendsCheck` |
| Its check takes a worker, and it refuses when full; no plan | 2 of 88 calls refused | 0 of 84 | `TestABackendWithBaselineAndNoExtraWorkIsProbedOnlyForCallers` |
| It freezes before its first answer | Ready for 59 s | 30 s | `TestABackendThatFreezesBeforeItsFirstAnswerIsUnfitWithinTheTimeout` |
| It exempts `/metrics` from its limit | 8 of 1,172 calls refused | 0 of 1,171 | `TestCallsThatNeedNoSlotAreNoProofThatABackendQueues` |
| Three batches of oversized calls, with `--queues` | Pauses of 15, 81 and 1 s | 12, 4 and 11 s | `TestBatchesOfOversizedCallsNeverCostMoreThanTheFirstBar` |
| An unconfigured gate is called by the tunnel's name | Its opaque handler ran | Refused | `TestTheTunnelsNameIsNoWayToAnUnguardedOpaqueHandler` |

### A probe has an owner

One clock served two ends. Baseline's readiness wants probes often, and baseline's slots want none, so each special case that helped one hurt the other. Now a probe is either a caller's or extra work's:

- `/readyz` makes a probe, as its caller would have without Ebb. That counts toward baseline's peak. The caller waits 500 ms at most, since a check in a busy queue would otherwise pass the kubelet's second.
- Any other probe of a shared backend needs a reason in extra work, and its headroom, with no exception.

No probe of our own at all was the other option. Then a draining backend that nobody polls would go on getting extra work, and one that had failed would never get it again.

A bad answer now always counts, with one exception: a refusal while extra work has a slot of a full backend stops only that work, and the next probe decides.

**What got worse.** A backend that baseline alone fills, and which answers its check with 503 for that reason, is unready, as it is without Ebb. It cannot be told from one that drains, so the test that kept it ready is gone.
A dear check costs what its callers ask for. Polled twice a second, one that runs the model took the slowest call of an overload from under 4 s to 7 s.
A backend that is frozen before its first answer still takes `--timeout` to tell from one whose first calls are slow. 0.5 took 2 s, and misjudged the slow one.

### A queue is shown by a route, for that route

An exempt route can give any count and any timing, so more samples would only have put the fault off. But if the route that extra work calls takes more than `--slots` calls at once, then it queues or is itself exempt, and extra work on it gets nothing refused either way.
A cache or a 400 can skip the limit within a route. So a call counts only if another ended before it, one that did not takes two off, and the proof is four.

This is the extra work that a backend which queues loses, against `--queues` (**simulated**, `go run -C bench ./headroom`). Refused calls, where it does not queue, are the same in all four columns.

| Baseline | Any one call (before) | By route, baseline's calls only | By route, extra calls too (**chosen**) | No proof but `--queues` |
|---|---|---|---|---|
| At random, 0.5 workers busy | 13% | 15% | 15% | 15% |
| 1 | 16% | 55% | 44% | 55% |
| 2 | 1% | 5% | 4% | 100% |
| 3 | 0% | 0% | 0% | 100% |
| 8 callers, which always fit | 40% | 100% | 100% | 100% |

The last column is the simplest and the safest, and was the first plan. It leaves a busy server with the flags of 0.5 no extra work at all.

**Not closed.** A server that exempts slow calls within a route, as by a tenant's header, can still give a false proof until it refuses. Extra work with a path of its own, or paths with ids, never get a proof, and need `--queues`.

### A refused call fills nothing

Each call of a batch was counted as behind the others, which had no slots either. Now refusals that overlap all count as behind what the first was. That one may end last, so the counts and the bar are put back as the batch ends.
With `--queues`, a refusal behind fewer than `--slots` calls never lengthens the bar. To ignore it altogether would have let a wrong flag get baseline refused without a pause.
Without the flag, refusals that always come behind more calls than were ever served still lengthen it, since a real limit looks just the same.
