# Real runs of 0.6

## The question

Does 0.6 (a14384fe) harvest less than 0.5 (b21539d9) on real processes, or break a promise that 0.5 keeps? A model ran this, and changed no code.

In `mass-reclaim` no loss showed, and neither did a gain. 0.6 broke no promise, but its latency held in only one run of three, and was unsettled in the others. `steady` gave no usable figure.

## Method

The commits ran in turn, 0.5 first, on a fresh 32-core AMD EPYC VM with nothing else on it. Its host was busy at first, and became quieter with each run. **That favours 0.6**, which always ran second.
The seeds were new, and every run that was started is here. Each is one pair with real burn, judged by its own commit's lab.

```sh
go build -o ebb.bin ./cmd/ebb
./ebb.bin lab run steady --duration 39 --seed 731900 --pairs 1 --no-more-pairs --out DIR   # warm-up
./ebb.bin lab run mass-reclaim --seed SEED --pairs 1 --no-more-pairs --out DIR             # 731901 to 731903
```

Stolen time is `steal` in `/proc/stat`, over all CPU time of both halves. The wait is how long the VM's CPUs waited for the host's, as the host measured it. Ratios are to the control.

## Every run

| Scenario, seed | Version | Stolen | Wait, s | Harvest, latency ignored | Latency | Void windows | p99, whole and worst window | Median | Failures, control and treated |
|---|---|---|---|---|---|---|---|---|---|
| `steady`, 39 s, 731900 | 0.5 | 10.74% | 286 | 0.068 | Inconclusive | 92% | 2.934, 2.934 | 1.590 | 0, 0 |
| | 0.6 | 9.16% | 248 | 0.002 | Inconclusive | 100% | 0.578, 0.578 | 0.945 | 0, 0 |
| `mass-reclaim`, 731901 | 0.5 | 2.16% | 149 | 0, for its failures | Inconclusive | 37% | 5.331, 5.331 | 1.094 | 0, **4** |
| | 0.6 | 1.31% | 91 | 0.548 | Inconclusive | 0 | 1.014, **1.119** | 1.111 | 0, 0 |
| `mass-reclaim`, 731902 | 0.5 | 0.76% | 52 | 0.513 | Inconclusive | 13% | 0.842, 1.044 | 1.083 | 0, 0 |
| | 0.6 | 0.49% | 34 | 0.565 | Inconclusive | 0 | 0.993, **1.104** | 1.107 | 0, 0 |
| `mass-reclaim`, 731903 | 0.5 | 0.10% | 7 | 0.557 | Holds | 0 | 0.967, 1.037 | 1.083 | 0, 0 |
| | 0.6 | 0.18% | 13 | 0.561 | Holds | 0 | 0.975, 1.055 | 1.090 | 0, 0 |

Purity, durability and the cap held in all eight, and no record was lost. Decay was not exercised. 0.5 broke `no_failures` in its first `mass-reclaim`, with 4 of 157,353 requests.

- **Only the last round compares like with like:** 0.561 against 0.557. The medians, 0.561 and 0.513, differ because 0.5 had the busier minutes.
- **0.6's first run is under the scenario's target** of 0.55, as are 0.5's first two. 0.6 met the scenario's five checks in all three. 0.5 missed the check of harvest after the replicas return in its first two, and a check against stampedes in its second (1.326, with a limit of 1.15).
- **0.6's median is a little higher** in each round, by 0.007 to 0.024.
- **The warm-ups measure the machine.** Their controls had a p99 of 151 and 266 ms, against 54 in the quiet round of `mass-reclaim`. 0.5 enhanced 2.5% of requests and 0.6 enhanced 0.1%. The longest of 0.6's guards was the governor, resting `deep`.

### The two unsettled runs of 0.6

0.5's runs were inconclusive because the rig lagged. These were not: each had a window over the limit, but within chance. Both came before the first reclaim, and more pairs were not run.

| Seed | Gate and window | Over the limit | Holds up to | Broken above | The slow requests' mean, and the same in the control | Of that, queued | Held |
|---|---|---|---|---|---|---|---|
| 731901 | 2, from 10 to 15 s | 83 of 7,016 | 70 | 95 | 76.7 and 66.7 ms (6 to 15 s) | 62.7 ms | 0.04 ms |
| 731902 | 1, from 17 to 22 s | 77 of 7,423 | 74 | 100 | 69.2 and 58.0 ms | 55.6 ms | 0.04 ms |

Those requests queued behind other baseline calls, and three serving hosts had 61 to 62% of them. The governor began to probe at 10 s and at 21 s, when it saw 2.8% and 2.3% of reserved hosts' CPU stolen.
That fits stolen time as the cause, but does not prove it: there was no null or interleaved run.

### Other figures of `mass-reclaim`

| By seed | 0.5 | 0.6 |
|---|---|---|
| Wasted extra CPU | 19.8%, 22.2%, 21.1% | 20.8%, 20.9%, 21.4% |
| Front ends' CPU | 1.49, 1.63, 1.59 | 1.60, 1.61, 1.60 |
| `shed_ms` | 57, 68, 52 | 52, 55, 55 |
| `recover_s` | 2.4, 3.2, 3.3 | 3.2, 2.3, 3.0 |

## Where the missing harvest went

These are 0.6's `losses` in `mass-reclaim`. 0.5 does not report them.

| Cause | 731901 | 731902 | 731903 |
|---|---|---|---|
| `idle_shards` | 0.080 | 0.072 | 0.072 |
| `machine` | 0.071 | 0.067 | 0.066 |
| `request_late` | 0.058 | 0.053 | 0.062 |
| `request_wrong_plan` | 0.037 | 0.046 | 0.034 |
| `request_low_value` | 0.039 | 0.030 | 0.036 |
| `calls_replicas` | 0.024 | 0.023 | 0.022 |
| `request_refused` | 0.022 | 0.024 | 0.021 |
| `idle_serving` | 0.020 | 0.020 | 0.021 |
| All others, none over 0.020 | 0.101 | 0.100 | 0.105 |
| Missing in all | 0.452 | 0.435 | 0.439 |
| `idle_while_refusing`, a share of requests | 17.2% | 12.5% | 13.5% |

In its warm-up, 0.6 lost 0.294 to `request_low_value`, 0.230 to `idle_replicas`, 0.224 to `request_throttled` and 0.142 to `idle_shards`, with `idle_while_refusing` at 99.9%.

## Not done

The machine was free for 29 minutes, and the six pairs of `mass-reclaim` took 22. So there are no timed runs of `steady`, and the outside cases of harm to baseline were not run. Only summaries were kept, so 0.5's four failures were not traced.

## `steady`, with the trial and the new admission

A model ran 0.5 and 5a46fff3 in turn on a quiet 32-core VM, with `ebb lab run steady --seed SEED --pairs 1 --no-more-pairs --duration 65`. That is 10 s shorter than the scenario. **There is no gain.** The medians are 0.659 and 0.653, and one run is just under the target of 0.65. No request failed.

| Seed | Harvest: 0.5, now | Worst window | Median | Latency |
|---|---|---|---|---|
| 941000, a warm-up of 36 s | 0.608, 0.643 | **1.17**, 1.04 | 1.13, 1.09 | 0.5 broke it, with 7.6 s stolen |
| 941001 | 0.665, 0.656 | 1.04, 0.99 | 1.11, 1.08 | Both held |
| 941002 | 0.651, 0.653 | 1.02, 1.05 | 1.12, 1.12 | Both held |
| 941003 | 0.659, **0.649** | 1.02, 1.01 | 1.12, 1.12 | Both held |
