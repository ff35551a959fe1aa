# Only a coin convicts

`internal/harm` is a randomized trial that is meant to replace about ten guards. **It is not wired in.** The wiring is `bench/patches/trial.patch`, and it breaks more windows than today's guards on `hidden-store`, which may not get worse.
All figures are simulated. Nothing here ran on real processes. A model wrote the code, the tests and this entry.

## The problem

Each of today's guards takes a symptom for proof, so on shared VMs harvest falls to a fraction of what no guard at all would keep, with no window broken either way. [Stolen time mostly does not follow work](does-stolen-time-follow-work.md).
An earlier prototype of a trial could not tell plans apart, missed harm that lags, and cost 0.015 to 0.04 on quiet fleets.

## The design

| Part | Choice | Why |
|---|---|---|
| The coin | Clients compute it from a seed and the lease's clock. A phase gives the odds, the length of a turn and each plan's level. | Nothing is sent while the odds stand. A late or lost schedule costs only power. |
| Arms | All on, all off, one plan off, or only one on. | Independent coins for 16 plans would need 65,536 guesses a turn, and would seldom stop everything. |
| Odds | A model's belief in ten sizes, four shapes (at once, a queue, 0.4 s, 3 s) and each set of plans. Symptoms, starts and growth raise it. | It may use anything, since it only decides how hard to test. |
| The bet | Money on guessing the toss from the signal. A verdict costs 1, from a purse of 0.3 that gains 1 an hour. | With no effect the money is a martingale, so that bounds false verdicts under any noise. |
| Credit | Tests of unconvicted work take at most 90 s of it, and then 6%. | It bounds their cost under any noise. |
| Turns | 0.2, 0.8 or 4.6 s, whichever is the shortest that could settle the doubt. Longer ones run at a lowered level. | A lagging effect hardly shows in one slice. |
| Stolen time | A signal with a known zero: a small loss beside much work clears that work with no toss. | It is what lets busy VMs run. |
| The breaker | Gross trouble stops a cell for 2 s, or while a queue drains, and again whenever it returns. | See the failures below. |
| The promise | Slices that the fleet's coin turned off, against all. The interval comes from 39 placebos drawn by the same odds. | A few slices' p99 is skewed and usually too low, which a standard error would miss. |

The bound is for no effect at all. That an effect is over 7.5%, its size, and which plans cause it, rest on the model.
One leak is known: within a long turn, the dose that another trial allows can depend on this one's toss.

## The race

One pair for each seed, on seeds that were not tuned on, with the simulator's costs of 0.5. Each entry is harvest, with broken windows in brackets where there were any.
"Today" is 039df1a0. The trial runs with the gate's own cut for stolen time, and no other guard of the list. "None" has only that cut.

```sh
git apply bench/patches/trial.patch && go tool -modfile=tools/go.mod buf generate
go run -C bench ./guards --seeds 301,302,303 practice/busy-vms        # EBB_OLD_GUARDS=none, or =probes, for the variants
```

| Scenario, seeds | Today | Trial | None | Target |
|---|---|---|---|---|
| `busy-vms`, 6 | 0.30, from 0.01 to 0.53 | **0.55**, from 0.47 to 0.60 | 0.58 | 0.48: met |
| `stolen-fleet --round-trip 3ms`, 3 | 0.30, 0.32, 0.31 | **0.37 (2), 0.39 (4), 0.39** | 0.44 (5), 0.43 (2), 0.43 | 0.35: met |
| The same, 3 more | 0.21, 0.30, 0.31 (6) | 0.28, 0.40 (1), 0.44 | | |
| `measured-vms`, 3 | 0.56, 0.62, 0.61 | 0.59, 0.63, 0.61 | | |
| `work-draws-steal`, 8: windows | 4, 0, 4, 5, 12, 1, 4, 7 | 7, 11, 5, 0, 0, 0, 0, 5 | | 5: met on six |
| `work-draws-steal-slowly`, 8: windows | 30 to 40 | **63, 50, 20, 58, 2, 58, 62, 57** | | 15: **worse** |
| `hidden-store --hosts 75`, 5: windows | 9, 8, 10, 8, 8 | **14, 18, 14, 18, 19** | | **Worse** |
| The same, with the cell's probes too | | 10, 6, 18, 8, 9 | | |
| `crowded-relays`, 2 | 0.11, 0.11 (5) | 0.13, 0.13 (1) | | No worse |
| `bottleneck-shift`, 3 | 0.48, 0.47, 0.44 | 0.46, 0.44, 0.44 | | No window broke |
| `steady`, 4 | 0.621 | 0.625 | 0.638 | Cost 0.015: 0.012 |
| The same, 3 more | 0.631 | **0.595** | | Missed |
| `ordinary-day`, 1 | 0.616 | **0.535** | 0.627 | Missed, by far |
| `full-size-day --hosts 300`, 3 | 0.57, 0.57, 0.58 | 0.59, 0.56, 0.52 | | 0.65: missed |
| The 12 kept fault schedules | 0.396 | 0.406 | | No window broke |
| A start in `steady`, to nine tenths | 14 to 15 s | **6 s** | 3 s | 8 s: met |

Requests that failed only in the treated half were about as many either way in `stolen-fleet`, `full-size-day` and `measured-vms`. One fault schedule had 13 with the trial, against 4.

### After the race

Two fixes followed, which are the last two of the failures below. These runs have the first, and the last four rows both. The rest of the table above was not run again.

| Run | Result |
|---|---|
| `hidden-store --hosts 75`, the race's first 3 seeds | 19, 12 and 18 windows: still worse |
| `EBB_OLD_GUARDS=probes,hosts`, which adds the cell's probes and its cuts for stolen time and squeezed hosts, the race's first 4 seeds | `work-draws-steal-slowly` 14, 16, 43 and 34 windows; `busy-vms` 0.55, 0.07, 0.42 and 0.49 |
| `ordinary-day --hosts 75`, 2 seeds, one of which showed the cause | From 0.51 and 0.48 to **0.58 and 0.57**, which is today's. A run at 300 hosts did not end in the time that there was. |
| `work-draws-steal-slowly`, 6 new seeds | 50, 62, 46, 0, 19 and 5 windows |
| `EBB_OLD_GUARDS=nogatecut`, on those seeds | **2, 16, 5, 5, 18 and 5** windows; `work-draws-steal` 0, 0, 9, 0, 0 and 7; `busy-vms` 0.58, 0.53, 0.63, 0.61, **0.17 and 0.33** |
| `EBB_OLD_GUARDS=probes,nogatecut`, on those seeds | `hidden-store` 10, 17, 9 and 7 windows; `work-draws-steal-slowly` 2, 20, 5, 33, 18 and 10; `busy-vms` **0.01**, 0.54, 0.62, 0.31, 0.33 and 0.44 |

**So it is the gate's own cut for stolen time that hides lagging harm.** It lowers the work as the loss rises, and the trial is not told. That is the likely reason why the loss then seems not to follow the dose.
Without it, the race's first six seeds gave 15, 56, 1, 19, 3 and 6 windows. That is better than today on 11 seeds of 12, and within the target on 8, while `busy-vms` averages 0.47.

### In the package's own model

`internal/harm/harmtest` is a cell of queues, several hundred times as quick as the simulator. The constants were tuned on it, by random search and by hand. `EBB_TEST_SWEEPS=1 go test -v ./internal/harm` prints these, from other seeds.

| Harm, 21 runs | Seconds to the verdict: median, nine in ten | Target |
|---|---|---|
| 15% at 1,500 requests/s; at 18,000 | **8.6, 38**; 5.2, 6.0 | 6 |
| To another service | 3.0, 3.4 | 6 |
| The slowest 5% by 30%, at 18,000 | **7.4, 16** | 6 |
| Three times; at 20 requests/s | 3.2, 3.8; 3.4, 4.0 | |
| 50% at 75 requests/s | 9.2, and not within 40 | |
| 2% of requests fail | 3.4, 5.8 | |
| A queue; one that drains slowly | 4.6, 6.2; 7.4, 9.8 | |

| No harm, 40 runs of 2 minutes | Work kept: mean, least | Verdicts |
|---|---|---|
| Quiet, at 1,500, 150 and 20 requests/s | 0.979, 0.93; 0.964, 0.91; 0.962, 0.74 | 0, 0, 1 |
| A tenfold step in load | 0.93, 0.59 | **1** |
| A busy VM; a starved one | 0.83, 0.34; 0.87, 0.27 | 5, 2 |

- Five hostile noises, ten hours each, brought 0, 0, 4, 10 and 11 verdicts, against a bound of 28. The worst two react to the trial's odds and to its breaker.
- Where the deep plans harm, `heavy` has 0.79 of its work after half a minute. Where `heavy` alone harms, an innocent plan has only 0.41, and 0.74 after two minutes: the verdict comes before the arms have told them apart.
- The promise's intervals held the paired p99 in 115 of 120 runs, and the median in 111. **They are wide.** After 400 s of one quiet cell, p99's spans a factor of 1.4, and says "kept" in 4 runs of 40. On a busy VM it spans 3.5. Harm of 60% to the tail was "broken" in 39.

## What failed

- **A model's odds are no evidence.** On a busy VM they reached 0.99 when a spell of stolen time ended during a pause. The bet stayed low, so there was no verdict, but the tests that followed took half of the work. Following the loss by ratios, and tests that tire, brought `busy-vms` from 0.16, 0.31 and 0.60 to 0.52 to 0.61.
- **A breaker that opened once.** A store with little headroom filled again during the test. Once it was full no toss showed anything, the doubt faded, and 52,352 requests failed. Now the breaker opens again, no bet is placed behind a backlog, and trouble is not learned as noise.
- **Testing a queue at a lowered level.** It shows nothing under its capacity, so the verdict took 20 s in place of 5.
- **Sparing a plan after a few tosses.** One lucky arm cleared a guilty plan, and 18 to 20 windows broke. Gross harm now cuts every plan that uses baseline's hosts.
- **A trial on each host** (`bench/patches/trial-on-each-host.patch`, after `trial.patch`). In the model a bad host kept 0.07 of its work and a good one 0.98. In `bench/scenarios/one-bad-vm.yaml` it broke 20, 21 and 30 windows, against 14, 15 and 25 for the gate's cut and 28, 19 and 30 for neither. It cost `measured-vms` 0.05.
  A gate reads its loss only twice a second, and one core's reading is too noisy. So the gate's cut stays, and **a bad host is not told apart by a coin.**
- **Thinning in place of stopping** was rejected on paper. A coin between all and 1 - d of the work costs d/2 and tells d²/4. Stopping with the chance p costs p and tells p. So the same evidence costs the root of p: 10% in place of 1%.
- **The model flatters lagging harm.** It has no gate that cuts by itself. Twice a change looked like the cure on four simulated seeds (4 to 20 windows, then 0 to 12), and new seeds undid it. Four seeds cannot judge a result that is either about 5 or about 55.
  Lowering the bar for long tests moves along one curve. In the model, `busy-vms` kept 86, 85 and 63% of its work where the lagging case broke 33, 14 and 1 windows.
- **Latency that lags by 5 s** is cut in under a fifth of the model's runs.
- A search over 48 constants with two large evaluations a step only wandered. Many small ones worked, but gave up 15% harm and the breaker for a little harvest, so those were set by hand.
- **Raising the noise at every sudden rise**, so that a step in load convicts nothing, compounded behind a queue, which then stayed full in 2 runs of 40. It is now raised at most once in 5 s of calm.
- **Every endpoint had the same say.** In `ordinary-day` a service with a 200th of the requests has troubles of its own, and each stopped much of the work for up to 18 s. An endpoint with under 50 requests/s beside a busier one now trips no breaker, and raises less doubt. How soon harm to it is still found was not measured.

## Next steps

1. Apply the patch. It switches the replaced guards off through `internal/base/oldguards`, and deletes nothing. No existing test was run with it, and those of the old guards will fail.
   Start from `EBB_OLD_GUARDS=nogatecut`. The cell's probes handle deep queues better, but beside the trial they cost `busy-vms` 0.1, so either convict a queue in fewer pulses, or let probes run only after the breaker has cleared gross trouble.
   If the gate's cut must stay for bad hosts, gates should tell the dispatcher their share, for `Use.Allowed`.
2. Find what takes `busy-vms` to 0.17 on some seeds, and `steady`'s tests of 2 to 5 s. `--attempts` prints each second's attempts and the cuts. With 16 plans and 16 endpoints a slice took 10 ms on a crowded machine (`go test -bench Slice ./internal/harm`), which is too long for the dispatcher's loop.
3. Lagging harm is mostly held by tests and not convicted, so it returns when the credit ends. In 240 s of the model, about a quarter of the windows broke. Long turns' bets in different cells are independent, so the leader could multiply them. That is not built.
4. Cuts are shares, and ignore value. The leader should turn its level into a toll, as it does for today's cuts.
5. The patch lacks: harm to other services, which stays with the old governor (a trial whose plans are services would do); late timers as a signal, which CPU quotas need; a squeezed host as a signal; cuts for each endpoint; cuts that survive a rollback, a move or the restart of a whole cell;
   the old guards for clients of 0.5, which obey no schedule; tests and docs. It has the promise in `ebb status`, the metrics and an alert, untested.
6. Not run at all: real processes, the outside cases of harm, CPU quotas, ten demos, and what the slices' reports cost a client and a relay.
