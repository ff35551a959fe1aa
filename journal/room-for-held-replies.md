# Room for held replies: stated, or measured with the work after `Do`

**Problem.** A held reply keeps its place under whatever limit its service has. 0.5 kept requests inside `Do` under baseline's own peak, and ended a hold for each arrival past that.
But nearly every service goes on after `Do`, so the reply that makes way frees nothing yet. In the queueing model, 40 ms of such work gave eight threads 1.4 to 2.0 times their p99, and a limit of 24 shed ten times as many requests.
[One fix was undone](bugs/bug-work-after-do-is-not-counted.md). The same rule also refused holds that were harmless, and a service had no way to say so.

All model figures are of `internal/client/room/roomtest`: 50,000 requests, baselines with a median of 20 ms and a p99 of 80, a plan of 50 ms, and seeds 1 to 3. `go test -v ./internal/client/room` runs seed 1, and `go run -C bench ./holds` the older rivals.

## What was chosen

1. **`MaxHeld`.** A service states its spare places, and holds take that many at most. A place stays taken after its hold for the range of the later work, since that is how far two requests' added times can slide together.
2. **With none stated, the later work is timed.** In Go, a goroutine waits for the end of the request's context, for one request in each 50 ms. It is given only the channel, since gin reuses contexts. asyncio times the task.
3. **The room shrinks by a formula, and no request is counted after `Do`.** Places that are taken while a reply does its rest go to new arrivals, whom nothing controls. Spreads add as squares, so with later work of `r` times baseline's, holds may have `√(1+r) − √r` of the places between baseline's mean and its peak, less a margin. Counting those requests was the undone fix's mistake: they raised the peak.
4. **Later work that varies shortens the cutoff**, by the same law: `choose.BeforeRest`.
5. **Time counts as a lone worker's loss only while no baseline is in progress.** Before, bursts with no arrivals between them ran into that rule.

## The margin

Each entry is the requests shed, with the plan and without, and the share enhanced, on seed 1. The margin is `k·√(peak·min(r, 1))`.

| Limit; later work | 0.5 | k = 0.5 | k = 1 | k = 1.5 |
|---|---|---|---|---|
| 24; 40 ms | 754 and 66; 76% | 82; 10% | 66; 1.4% | 66; 0.5% |
| 32; 40 ms | 6 and 0; 81% | 1; 13% | 0; 1.9% | 0; 0.6% |
| 70; 200 ms | 44 and 7; 81% | 7; 1.8% | 7; 0.6% | 7; 0.5% |
| 26; 5 ms | 122 and 10; 65% | 22; 52% | 14; 43% | 11; 35% |
| 24; 2 ms | 73 and 10; 65% | 32; 61% | 17; 57% | 13; 53% |
| None; 0.3 ms | 81% | 81% | 81% | 81% |

Short work wants a wider margin than long, so `√(peak·min(2r, 1))` was shipped. A limit that baseline already reaches can still shed a few more requests in 50,000 where the later work is a few milliseconds.

**The cost is large.** A service whose later work is as long as its baseline keeps 1 to 2% of its plans, where it had 80%, even if it has no limit: the two look alike until a request is refused. With `MaxHeld` it keeps over 90%. The hope that some middle value would be both safe and useful was wrong.

With later work that has baseline's own tail, and holds until 62 ms, p99 was 1.18 to 1.20 times the control's, and is 1.07. A plan of 35 ms is still always served.

## Threads

Nothing shows when a thread of Python's or Java's has finished its request, only when it calls again. That time is its later work and then a wait, so the shortest bounds the work, and Little's law gives the number of threads.
The room leaves threads for that work, and `z` standard deviations.

| Service | Unseen | z = 2 | z = 3 |
|---|---|---|---|
| Eight threads, 20 to 60 ms later: p99 | 1.44 to 2.03 times | 1.03 to 1.04 | 1.00 |
| Eight threads, later work with a long tail: p99 | 1.26 to 1.40 | The same | 1.25 to 1.36 |
| A limit of 24 that sheds, 20 to 60 ms later | 683 to 754 shed | The same | The same |
| 200 threads that only wait their turns: enhanced | 77 to 83% | 73 to 80% | 41 to 58% |

2.5 was shipped. So it protects a pool whose later work is fairly even, and no more: a large idle pool looks just like a busy one. A low quantile in place of the shortest time would, by arithmetic, halve the room of pools with no later work.
Watching a thread's frames, or the life of its `Result`, was not built: both guess at other software.

## On real processes

A load generator sent 1,500 requests a second, with plans of 7.5 ms, to 16 slots. b21539d9 and this ran alternately, three times each, on a VM of 32 cores, with 9%, 0.1 to 1.9% and 0.1 to 0.3% of the time stolen. b21539d9 ran twice in each round. p99 was 1.00 times baseline's in every run.

| Enhanced | b21539d9 | None stated | `MaxHeld` of 256 |
|---|---|---|---|
| 98% of baselines are cache hits of 3 ms | 80 and 93%; 68 and 76%; 67 and 66% | 89%; 57%; 73% | 95%; 96%; 96% |
| Bursts of 10 ms in each 100 | 33 to 39% | 36 to 37% | 36 to 37% |
| In those bursts, `late` or `crowded` | 5 to 16% | 1% at most | None |

**With cache hits and no stated room, the aim of 90% is missed, and nothing has changed.** Holds there double the requests in progress, which is past any peak that baseline shows. A stall raises that peak, which is why noisy runs do better.
In bursts the room now costs nothing, and the dispatcher refused the rest.

Simulated, with `ebb lab sim NAME --pairs 1 --no-more-pairs --seed 771`, before, after, and with `--max-held 64`: `steady` harvested 0.627, 0.635 and 0.636, `thin-traffic` 0.753, 0.748 and 0.775, and `mass-reclaim` 0.546, 0.541 and 0.530.

A real service at 120 requests a second, with one or two in progress, had 1 to 3% `crowded` with 0.5. The model, with 1.2 in progress, serves 95% of its plans. So room is not what such a service lacks. That was not measured again: the runs on a quiet machine failed to start, and the others lost a third of their time to the hypervisor.
Nor were later work and callers' timeouts measured on quiet real processes. `internal/client/visit_test.go` runs them through `Do` on virtual time. One noisy run of gunicorn with nine threads and 40 ms of later work took p99 from 242 to 449 ms before, and from 199 to 255 ms after, with 0.7% enhanced.

## Later work where p99 may rise

With `allow_slower_p99` and no stated room, a tester (a model) had 10 ms of later work get 13 to 16% of requests shed, for good. The search looks for a number of calls at which arrivals go missing, and requests that have left `Do` blur that number.
In the model, with plans of 200 ms and a limit that baseline does not reach, these many of 20,000 were shed on seeds 1 and 2:

| Mean places taken by later work | 0 | 0.15 | 0.3 | 0.6 | 1 | 2 | 6 |
|---|---|---|---|---|---|---|---|
| 65 a second, a limit from 14 | 18, 18 | 17, 18 | 44, 30 | 132, 105 | 310, 332 | 824, 983 | 1,307, 1,316 |
| 200, from 20 | 10, 17 | 11, 17 | 19, 55 | 115, 67 | 204, 168 | 2,736, 917 | 7,801, 7,916 |
| 2,000, from 130 | 14, 112 | 24, 112 | 24, 114 | 37, 60 | 36, 201 | 210, 115 | 1,459, 950 |

The peak's rule shed none in any of them. So it takes over from 0.2 places, or a 64th of the top if that is more. The tester's case went from 1,978 shed to 1, as without Ebb.
It costs most of the plans, limit or none: that case keeps 1%, and with 3 ms of later work, which the search had coped with, 14 to 16% where it had 42%. `MaxHeld` brings them back.
At first one long-lived context that ended soon after a call passed for later work, and stopped the search for good: `TestExtraWorkThroughADispatcher` failed. So only calls that end their contexts count here, once 16 have been timed.
Counting each request until its context ends was not built: a limiter frees its place before that, so the count would pass the limit, which makes the search start again.

## What failed

To win `hit98` back, the margin for work before `Do` was added to the peak's as a square. That raised the model's coverage from 64–76% to 76–81%, but a limit of 18 then shed 25 to 33 requests, against 5 to 10, and 0 to 3 with no plan. It was not shipped.

## Not done

- The front sees no later work, and nor does Go with a context that ends early or never: `TestWorkThatNothingShowsFillsNoWorkers`.
- With `allow_slower_p99`, little later work and no stated room, the search for a limit stays, with its known issues. The peak's rule would end them, and nearly all of such an endpoint's plans too. With a stated room the search is not used.
