# Beating a timeout on a real service

## The problem

The aim was 1.25 times the gain of a semaphore and a timeout, on [the real service](../bench/realservice/README.md)'s tight set-up. **It is missed by far.**

On a quiet machine its baseline is quick: about 5 ms at the median, and a p99 of about 10.5 ms inside the front end and 13 ms at the load. The heavy model needs about 7 ms for a small user, and 10 for a usual one. So coverage is a steep function of the cutoff: each millisecond is worth about a tenth of all requests.
0.5 had a cutoff of 7 ms there, and refused 77% of requests, nearly all while a replica was idle. Those refusals were right, since the calls did not fit.

## Real runs

These ran on a 32-core AMD EPYC VM that ran nothing else, six fleets at once, with b21539d9 and the new code by turns. Each is `bench/realservice/run.sh WORK SET_UP --arms ARM --seeds N`. The variants changed constants. No request failed or had a wrong reply.

| Seeds 101 to 103 | Gain | Mean cutoff, ms | Over the limit | Windows broken |
|---|---|---|---|---|
| b21539d9 | 0.007, 0.006, 0.004 | 7.0 | 0.2 to 0.7% | 0 of 18 |
| [Learned costs](learning-costs.md) | 0.007, 0.004, 0.005 | 6.7 | 0.5 to 1.2% | 0 of 18 |
| And less taken off for chance | 0.015, 0.015, 0.025 | 7.5 | 0.3 to 1.0% | 0 of 18 |
| And nothing taken off for timers | 0.044, 0.037, 0.048 | 9.0 | 0.6 to 1.0% | 0 of 18 |
| Timeout `0.7/0.35/1` | 0.073, 0.047, 0.044 | 7.7 | 0.6 to 1.1% | 0 of 9 |
| Timeout `0.8/0.35/1.2` | 0.098, 0.075, 0.074 | 8.7 | 0.5 to 1.2% | 0 of 9 |
| Timeout `0.9/0/2` | 0.118, 0.101, 0.099 | 10.5 | 0.6 to 2.3% | 2 of 9 |
| Timeout `0.9/0.4/1.4` | 0.148, 0.104, 0.100 | 10.4 | 0.5 to 4.1% | 2 of 9 |
| Timeout `1/0.4/1.6` | 0.167, 0.122, 0.121 | 11.6 | 0.7 to 25% | 6 of 9 |
| Timeout `1.15/0.4/1.8` | 0.192, 0.170, 0.161 | 13.4 | 0.6 to 28% | 7 of 9 |

The shipped code then ran on new seeds, with `--seconds 50`. In its third runs about 1% of time was stolen.

| Seeds 201 to 203 | Gain | Over the limit | Windows broken |
|---|---|---|---|
| Tight: b21539d9 | 0.006, 0.004, 0.008 | 0.7% | 0 of 15 |
| Tight: now, twice each | 0.041, 0.048; 0.034, 0.031; 0.024, 0.028 | 0.5 to 0.9% | **1 of 30** |
| Tight: timeout `0.8/0.35/0.9` | 0.074, 0.099, 0.083 | 0.4 to 1.0% | 3 of 15 |
| Tight: timeout `0.9/0.3/0.9` | 0.104, 0.111, 0.130 | 0.5 to 0.8% | 3 of 15 |
| Tight: timeout `0.9/0.4/1.4` | 0.130, 0.114, 0.104 | 0.4 to 1.5% | 6 of 15 |
| Tight: timeout `1/0.3/1` | 0.124, 0.148, 0.156 | 0.8 to 4.2% | 4 of 15 |
| Roomy: b21539d9, `ebb-idle` | 0.194, 0.219, 0.214 | 0.5 to 0.6% | 0 of 15 |
| Roomy: now, `ebb-idle` | 0.211, 0.209, **0.150** | 0.5 to 0.6% | 0 of 15 |
| Roomy: now, `ebb` | 0.179, 0.181, 0.172 | 0.5 to 0.6% | 0 of 15 |
| Roomy: timeout `0.9/0.6/2` | 0.262, 0.270, 0.266 | 0.5 to 0.6% | 0 of 15 |
| Roomy: timeout `1/0.7/2.5` | 0.263, 0.284, 0.282 | 0.6% | 0 of 15 |

In the tight set-up Ebb went from 0.05 to **0.30** times the gain of `0.9/0.3/0.9`. That is the best setting that kept p99 over each whole run, though not in every window. The broken window of Ebb's was not traced, and the halves' windows are 5 s apart, so chance can break one.
The roomy set-up **gained nothing on these seeds**, where seeds 101 to 103 had given 0.234 against 0.210. In the run of 0.150 the governor throttled 30% of requests. In that of 0.209 Ebb gave `deep` 70% of them, and left the replica nearly idle.

## Each change alone

The shared machine lost up to 36% of its time, so changes were chosen on a model: the real server, gates and client on virtual time, with sleeps in place of the hosts, a p99 of 15.5 ms, and three seeds. It was not kept. Its gain was 0.077, at a cutoff of 10.4 ms.

| Change | Gain | Kept |
|---|---|---|
| No shorter cutoff after late plans | 0.092 | For a busy client's first few: 0.093 |
| A cutoff 10% longer | 0.106 | Only for small windows, and under their usual p99: 0.093 |
| No allowance of three slow requests in a window | 0.081 | No |
| No shorter cutoff after quick baselines | 0.084 | No: it guards against a fall. Slowing it for a busy client gave 0.080. |
| None after a baseline under the floor | 0.080 | No, likewise |
| No cutoff of the cell's own | 0.076 | No |
| A holdout of 2% throughout | 0.078 | No |
| A call starts with a chance of 0.6, not 0.25 | 0.076 | No |
| Both that were kept | 0.111 | |
| With the precise timer too | 0.117 | Yes |
| Every guard off, and 10%, 20% or 30% longer | 0.142, 0.165, 0.174 | No: 0, 2 and 6 of 24 windows broke |

With all that was kept, no window broke when the model's baseline became 30% or 50% quicker at once.

- **Late plans.** One late plan took a fifth off the next cutoff, until a plan was served. That was made for clients of 18 requests/s. At 120, with a plan that barely fits, it is a trap: nothing fits the shorter cutoff, so nothing is served.
- **The least window.** Windows of 600 requests have p99s from 0.8 to 1.3 of the true one, and the cutoff came from the least. Raising that in the shared estimate also lengthened quiet periods, which a test caught, so only the cutoff is raised.
- **The timer.** An idle Go process sleeps in whole milliseconds, so the leader takes one off. A kernel timer brings the median lateness from 0.62 ms to 0.06, and p90 from 1.02 to 0.09 (`go test ./internal/base/alarm -bench .`). It costs two system calls for each held reply, so only cutoffs under 15 ms get it, and take back 0.8 ms. The latest that a reply leaves is unchanged.

## What stands in the way

| Between Ebb and the timeout | Size | Why it stays |
|---|---|---|
| The timeout is set at about the mean window's p99, and Ebb under the calmest's, with room for a fall | About 1 ms | This benchmark has no fall. The promise must hold in one. |
| The timeout takes an answer until its timer really fires, or baseline ends | About 0.5 ms, by the timer's lateness | Ebb promises to take none after the cutoff. |
| A call passes a relay and a proxy, both ways | Not measured alone. With the last row it is about 1.7 ms: Ebb served at 9.0 ms what the timeout did at 7.2. | The relay shares the front end's one core here. |
| Holdouts | 14% of the gain | A gain of 0.04 in noise of 0.5 takes many minutes to measure. |

Ebb's own strengths count for nothing in this set-up: replicas are not scarce, there is one plan, and nothing fails. To gain 1.25 times as much as a timeout, it would need a longer cutoff than the timeout's, which is already the longest that keeps p99.
Two ideas are left. A plan that splits a large user between both replicas would fit more, with or without Ebb. A client could also send a call straight to an idle replica, on a standing grant.

In the roomy set-up the timeout always prefers `heavy`, which is known to be the better plan. Ebb must find that out, and in a minute it gives `deep` a quarter to two thirds of the requests and holds out 8%.
