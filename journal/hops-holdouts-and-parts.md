# The real service again: hops, holdouts and parts

## The problem

On [the real service](../bench/realservice/README.md) Ebb [gained 0.30 times](a-short-cutoff.md) what a semaphore and a timeout did in the tight set-up, and 0.69 times in the roomy one. The aim for the first was 1.25. **It is still missed.**

Real runs below were on 32-core AMD EPYC VMs that ran nothing else, six fleets at once, with `--seconds 50`. The model is `TestAModelOfTheRealService` in `internal/e2e`: the real server, gates and client on virtual time, with `EBB_TEST_SEED` from 1 to 4.
The marks and switches are in [a patch](../bench/patches/real-service-hops.patch). Set `EXP_DIR`, and read it with `exp/sum.py`.

## Results

The last code ran by turns with 6f96432d on new seeds. **That VM's host was disturbed**: baseline's p99 in the tight set-up was 15 to 219 ms, where it is 11 to 13 on a quiet one. This favors the timeout, whose cutoff grows with the warm-up's p99. There was no time to repeat it.

| Seeds 301 to 303 | Gain | Over the best timeout's | Over the limit | Windows broken |
|---|---|---|---|---|
| Tight: before | 0.049, 0.034, **0.000** | 0.19 | 0.5% | 1 of 15 |
| Tight: now | **0.009**, 0.065, 0.050 | **0.28** | 0.7% | 2 of 15 |
| Tight: now, with the marks | 0.089, 0.031, 0.078 | 0.45 | **1.6%** | 5 of 15 |
| Tight: `ebb-split`, before | 0.010, 0.009, 0.000 | 0.04 | 0.4% | 0 of 15 |
| Tight: `ebb-split`, now | 0.092, 0.091, 0.076 | **0.58** | 0.9% | 2 of 15 |
| Tight: timeout `0.9/0.3/0.9` | 0.154, 0.145, 0.146 | | 1.0% | 4 of 15 |
| Tight: timeout `0.8/0.35/0.9` | 0.155, 0.141, 0.153 | | 2.3% | 9 of 15 |
| Tight: timeout `0.75/0.35/0.9` | 0.154, 0.111, 0.149 | | 1.2% | 5 of 15 |
| Roomy: `ebb-idle`, before | 0.153, 0.212, 0.217 | 0.77 | 0.5% | 1 of 15 |
| Roomy: `ebb-idle`, now | 0.152, 0.213, 0.246 | **0.81** | 0.8% | 0 of 15 |
| Roomy: `ebb-twin`, now | 0.187, 0.163, 0.246 | 0.79 | **1.7%** | 4 of 15 |
| Roomy: timeout `1/0.7/2.5` | 0.232, 0.255, 0.267 | | 0.6% | 1 of 15 |

No request failed or had a wrong reply. In the run of 0.009 the governor throttled 80% of requests, while about an eighth of the time was stolen. Whether it was right was not traced.
Of the 13 windows that broke with the last code, two had held replies over the limit, and the rest only slow baselines.

The only whole set of quiet runs was on seeds 1 to 3, part of the way through: with a kept connection, the old governor, and before the later changes to the holdout and the floor.

| Quiet | Gain | Over the timeout's |
|---|---|---|
| Tight, with this entry's changes switched off | 0.026, 0.027, 0.044 | 0.23 |
| Tight | 0.030, 0.053, 0.066, 0.068 | 0.38 |
| Tight, `ebb-split` | 0.101, 0.097, 0.118; 2 of 15 windows broken | 0.74 |
| Roomy, `ebb-idle` | 0.240, 0.260 | 0.89 |
| Roomy, `ebb-twin` | 0.246, 0.238, 0.253 | 0.87 |
| Roomy, `ebb` | 0.224, 0.209 | 0.77 |

What stands in the way is, in order: a cutoff about 2 ms under the timeout's, which [keeps the windows that the timeout breaks](#the-cutoff); 0.6 to 1.0 ms of path; and the first minute's holdout.

## Where a call's time goes

These are medians in ms, for users of size 0.3 to 0.5, in two runs.

| Hop | Before | With a kept connection | The timeout |
|---|---|---|---|
| The plan encodes its call, and later decodes the answer | 0.14, 0.15 | 0.14, 0.14 | |
| Client to relay, and the relay's decision | 0.12, 0.13 | 0.11, 0.14 | |
| Relay to proxy | 0.10, 0.11 | 0.11, 0.12 | |
| The gate admits it | 0.09, 0.09 | 0.09, 0.10 | |
| **The proxy's call to MLflow** | **6.57, 7.42** | **6.00, 6.69** | |
| Proxy to relay | 0.17, 0.19 | 0.18, 0.20 | |
| Relay to client | 0.09, 0.10 | 0.09, 0.10 | |
| All, with any queue | 7.48, 8.34 | 6.90, 7.69 | 5.87, 6.54 |

We had blamed the relay. It costs 0.2 ms of the 1.7. The largest part was that the proxy opened and closed a connection for each call, on the backend's own core.

| Design | Gains | Kept |
|---|---|---|
| A connection that is kept between calls | 0.6 to 0.7 ms | No. A tester, which is a model, got a wrong reply from a backend that answered twice, and a call that killed its worker was sent again after the lease had ended. |
| **A connection for each call, opened while the backend is idle and closed after the answer has left** | About as much: a whole call took 0.6 and 1.0 ms longer than the timeout's, and 1.7 while time was stolen | Yes. Neither bug can happen. Calls that come back to back pay as before. |
| Raw system calls for the backend's connection | The call took 6.03 ms against 6.31 in one quiet run, and no clear gain in two noisy ones | Yes, since twins need them |
| The shortest time slices for the proxy | Nothing: 6.19 against 6.03 | No |
| A standing grant, so that a client calls an idle replica directly | At most 0.2 ms on loopback, which is 2% of requests | Not built. Leases, caps and stops would each need a second mechanism. It would gain more over a real network. |

## The cutoff

**The leader's rule leaves almost nothing unused.** `python bench/realservice/frontier.py` replays steady traffic, and counts the windows that a cutoff would break. These are cutoffs over the true p99, at 600 requests a window.

| Baseline | Ebb's rule, and the windows broken | The best of two rules at 0.3% broken | At 1% | At 3% |
|---|---|---|---|---|
| The service's queues | 0.87, 0.3% | 0.87 | 0.90 | 0.93 |
| With stalls and drift | 0.82, 0.8% | 0.80 | 0.83 | 0.87 |
| Lognormal | 0.71, 0.3% | 0.73 | 0.76 | 0.81 |

The timeout's best setting stands at 0.95 to 1.2 of p99, since it is measured in the warm-up. Ebb with its cutoff fixed there gains nearly as much, and breaks the promise:

| Cutoff over the run's p99 | Gain | Over the limit | Windows broken |
|---|---|---|---|
| Ebb's own, 0.72 to 0.83 | 0.030, 0.053, 0.066, 0.068 | 0.7 to 1.0% | 0 of 20 |
| Fixed at 1.0 to 1.05 | 0.118, 0.133 | 1.9%, 4.2% | 5 of 10 |
| Fixed at 1.07 to 1.18 | 0.110, 0.131, 0.139, 0.153 | 11 to 18% | 19 of 20 |
| The timeout `0.9/0.3/0.9` | 0.134, 0.135, 0.147, 0.151 | 0.7 to 1.3% | 6 of 20 |

The 1% of requests that may be over the limit is worth little. Baseline alone uses over half of it, and the rest would add under half a point of coverage. By the same count, only the few requests whose own baseline passes the cutoff could be given longer.

What was unused lay in the client's guards against a fall. They were made for clients of 18 requests a second, which must act on one or two baselines.

| Change | Alone | Kept |
|---|---|---|
| A busier client gives each baseline less weight | In the model, 0.143 and 0.151 became 0.158 and 0.167. Real runs were too noisy to show it. | Yes |
| But a baseline a tenth under the floor counts in full | The floor's mean cut in real runs went from 1.5% back to 3% | Yes: a deep fall needs it |
| But not if its request is large | That cut was 0.8 to 1.3% on a shared machine. Baseline has a fixed part, so 9 to 16% of the largest users were that far under the floor. | Yes |
| A refusal shortens a busy client's run of late plans | That guard's mean cut went from 2% to 0.2% | Yes |
| The allowance for chance also applies to the present window | 2% of the cutoff, in a replay | Yes |

In twelve seeds of the model whose baseline gets 30% quicker at once, 0.61% of that window was over the limit, against 0.47% without the weights and the last row. `light-speedup`, `light-halving` and `thin-fall` hold.
`light-halving` with `client_sigma: 2` is **broken with the weights and without**: 1.10% and 1.16% over, in nine pairs. It was broken before any of this too.

## Holdouts

The holdout followed the width of a plan's interval, and stayed near 15% for minutes. With no hints, the wide dither already makes controls wherever a choice is close. The holdout has then only to show that the plan does no harm.
So baseline now gets requests by its chance of being the better, from 15% down to 2%, and so does exploration.

| In the model | Tight | Roomy |
|---|---|---|
| Before | 10 to 14% held out | 8 and 9%; gain 0.259 and 0.236 |
| By the estimate's own interval | 5 to 9% | 3%; gain 0.280 and 0.253 |

The estimate's prior puts most weight on exactly no effect, so the shipped rule goes by the records alone. It still holds out 4 to 15% in the tight set-up's first minute, because three quarters of the attempts are refused, and add only noise.

- **Features need the full holdout.** With the small one, a reversal of who gains was not learned, and features delivered 0.74 times what a random choice did. They keep it wherever they choose among requests or plans.
- **`deep` was no mistake.** It is worth 0.26 and `heavy` 0.32, so giving it a third of the requests costs 6%. The running estimate tells the two apart only through the holdout. Sharing their controls, as `ebb value` does, is the next thing to try.
- The cost is that the first intervals of `ebb value` narrow more slowly, once a gain is likely.

## Parts

A plan that uses `ebb.Split` as the SDK's page shows was cut into four calls, each with MLflow's fixed 2.5 ms, for two replicas. That **halved** the gain.
The dispatcher already learns a call's fixed part. It now tells clients where that is large, and they make the fewest parts that fit.

| In the model | Gain | Late |
|---|---|---|
| No split; four parts; the fewest that fit. The model's first, quicker replicas. | 0.147; 0.076; 0.199 | 7%; 33%; 11% |
| No split; the fewest that fit. Replicas as measured. | 0.088; 0.140 | 7%; 12% |
| And no part starts until all could end in time | 0.142 | 7% |
| With no margin for the calls' spread | 0.136 | 9% |

A plan must still ask for this, since Ebb cannot cut up a call that it does not understand. A hand-written timeout could split too, and none that does was measured.

## A disturbed run

In the second set of real runs, the machine stalled for up to two seconds at a time after the first round, in the timeout's fleets too. Three of Ebb's fleets then failed 11 to 30 requests, and none of the timeout's did. The cause was not traced. Only its first round is used above, except where runs are called noisy.
