# Only a coin convicts

`internal/harm` is a randomized trial of whether extra work harms baseline. It is the default. [Another entry](what-the-trial-replaced.md) says which older guards went, and which stayed.
All figures here are simulated, with the simulator's costs of 0.5. A model wrote the code, the tests and this entry, and another model tested it.

## The problem

Each of the old guards took a symptom for proof, so on shared VMs harvest fell to a fraction of what no guard at all would keep, with no window broken either way. [Stolen time mostly does not follow work](does-stolen-time-follow-work.md).
The first trial mended that. But it broke 14 windows in `hidden-store` against 8, and about 55 in `work-draws-steal-slowly` against 36.

## The design

| Part | Choice | Why |
|---|---|---|
| The coin | Clients compute it from a seed and the lease's clock. A phase gives the odds, the length of a turn and each plan's level. | Nothing is sent while the odds stand. A late or lost schedule costs only power. |
| Arms | All on, all off, one plan off, or only one on. | Independent coins for 16 plans would need 65,536 guesses a turn, and would seldom stop everything. |
| Odds | A model's belief in ten sizes, seven shapes and each set of plans. Symptoms, starts and growth raise it. | It may use anything, since it only decides how hard to test. |
| The bet | Money on guessing the toss from the signal. A verdict costs 1, from a purse of 0.3 that gains 1 an hour. | With no effect the money is a martingale, so that bounds false verdicts under any noise. |
| Credit | Tests of unconvicted work take at most 90 s of it, and then 6%. | It bounds their cost under any noise. |
| Turns | 0.2, 0.8 or 4.6 s, whichever is the shortest that could settle the doubt. | A lagging effect hardly shows in one slice. |
| Stolen time | The median host's is a signal with a known zero. A gate holds back by itself only for over twice the median. | A small loss beside much work clears that work with no toss. |
| The breaker and the hold | Gross trouble stops a cell. Work then comes back from low, and climbs only by doses that have shown nothing. | One whole slice can fill a queue for a second. |
| Giving way | On calm machines a cell's probes go first at gross trouble, and the fleet's trial waits for a cell's. | Two testers hide each other's evidence. |

The bound is for no effect at all. That an effect is over 7.5%, its size, and which plans cause it, rest on the model.
One leak is known: within a long turn, the dose that another trial allows can depend on this one's toss.

## The race

One pair for each seed, from 101 on. No constant was fitted to those, but they were looked at for several builds, and decided one choice in the section on a swamped store. "Old" is 0445f555, and "none" has the trial's schedule removed.

```sh
go run -C bench ./guards --seeds 101,102,103 practice/busy-vms    # --attempts prints each second's attempts and late requests
```

| Scenario, seeds | Old | Trial | None | Target |
|---|---|---|---|---|
| `hidden-store --hosts 75`, 12: windows | 10.4, at most 17 | **7.6**, at most 9 | | No worse: met. On seeds 1 to 18 they were 8.5 and 8.8. |
| `work-draws-steal`, 16: windows * | 5.8, at most 9 | **0.8**, at most 5 | | 5: met |
| `work-draws-steal-slowly`, 16: windows | 36.8, at most 52 | **17.2**, at most 42 | | No worse: met. 15: missed. |
| `crowded-relays`, 4: windows * | 5, 2, 5, 0 | 6, 0, 5, 0 | | No worse: met |
| `bottleneck-shift`, 4 * | 0.457 | 0.449, with one at 0.39 | | No window broke |
| `busy-vms`, 16 | 0.32, from 0.05 | **0.50**, with two at 0.10 and 0.21 | 0.57, from 0.27 | 0.48: met on 13 |
| `stolen-fleet --round-trip 3ms`, 3 * | 0.26, 0.30, 0.19 | **0.43, 0.40, 0.36**, and 0, 1 and 2 windows where the old broke none | | 0.35: met |
| `steady`, 16 * | 0.628 | 0.617 | 0.627 | Cost 0.015: met |
| `ordinary-day`, 2 ** | | 0.585 | 0.619 | Cost 0.015: **missed** |
| `full-size-day --hosts 300`, 2 ** | | 0.62, 0.61 | 0.65 | 0.65: **missed** |
| `bench/scenarios/swamped-store.yaml`, 11, of which 5 were tuned on | 4,555 requests failed; 20 windows | 401 failed; **26 windows** | | |
| The same with 8% stolen, 6 * | None failed; 22 windows | **414 failed; 28 windows** | | |

Requests that failed only in the treated half came to 514 and 521 in `stolen-fleet`, and to 22 with the trial and 17 with none in `full-size-day`. None failed in the other named scenarios.

Rows marked * are from builds a few small changes before the last, and ** from before the fixes for a swamped store. Earlier runs of the old guards had 0.616 and 0.57 in those two. Nothing was raced with the measured costs, or at 3,000 hosts.

### In the package's own model

`internal/harm/harmtest` is a cell of queues, with no probes. `EBB_TEST_SWEEPS=1 go test -v ./internal/harm` prints these.

| Harm, 21 runs | Seconds to the verdict: median, nine in ten | Target |
|---|---|---|
| 15% at 1,500 requests/s; at 18,000 | **7.6, and not within 40**; 5.8, 6.4 | 6 |
| To another service | 3.2, 4.2 | 6 |
| The slowest 5% by 30%, at 18,000 | **7.6, 9.4** | 6 |
| Three times; 2% of requests fail | 3.6, 4.0; 4.6, 6.4 | |
| A queue; one that drains slowly | 9.8, 19; 12, 16. They were 4.6 and 7.4 with whole doses. | |

Five hostile noises, ten hours each, brought 0, 2, 3, 5 and 13 verdicts, against a bound of 28.

## What was tried

Each figure is a mean of 12 to 30 seeds under 50, and its standard error is about 1 window for a queue and 3 for lagging harm. "Replayed" means a cell's recorded readings, run through new coins.

### Queues

In `hidden-store` one slice with all of the work takes five times as long, and breaks five windows. So whatever is not over within 4 s of the onset is a loss.

| Step, with 25 hosts | Windows; old has 10.2 |
|---|---|
| The first trial, which tested with whole doses | 13.8 |
| The model picks a dose that is unlikely to be gross | 11.2, and 7.1 to 10.4 with a linear wait and other risks |
| The same, beside probes for twice the time | 11.5 |
| The dose is found by trying, as after congestion. Without probes, and with. | 11.4, 10.1 |
| Larger rungs; smaller ones | 8.9; 10.3 |

| Step, with 75 hosts | Windows; old has 8.5 |
|---|---|
| That design | 12.2 |
| A dose counts what others held back. It had jumped from 12% to all under a probe's cut. | 11.1 |
| A cell's trial keeps to its routine while a probe runs | 10.5 |
| The fleet's waits for a cell that has begun to test | 9.8 |
| A cell's trial lets a probe go first | **8.8** |

- **The model's dose was best on one queue and hopeless on another.** With room for 70% of the work it stayed at 63% for good, and three runs in four had no verdict.
- Quick, visible pulses beat gentle ones, since pulses that are close together share their windows.
- More slices with work while seeking made verdicts later (10.4 s against 8.2), and so did larger bets, since doses that show nothing lose them.
- Waiting 2 s for a probe at every steep rise took `crowded-relays` to 5.7 windows. The wait is now 1 s unless the trouble is gross.

### Stolen time

| Change | `work-draws-steal-slowly`: windows | `busy-vms` |
|---|---|---|
| Each gate cuts for its own loss, which the trial cannot see | About 50 | |
| No cut at gates. `one-bad-vm` then breaks 29 windows, against 10 to 16. | 11.4 | 0.55 |
| **A gate cuts for over twice its cell's median.** `one-bad-vm` breaks 16. | Each of 30 seeds as with no cut | |
| A rise in latency beside an unusual loss is no symptom | 17.7 against 17.2 | Replayed, latency's tests took 0.7% of the work, against about 4% |
| What a test could see goes by a slow mean, so one long pause does not end it | 6.6 against 15.2 | 0.53 against 0.50 |

Every other change moved along one curve, on which a window less costs about 0.5% of the work on busy VMs.
Those were: more trust in readings, a slower tracker, a term for their overlap, a steady loss under lagging harm (far worse), fewer long turns off, other holds, and growth under doubt.
Lagging harm is still mostly held by tests and not convicted, so some of it returns when the credit ends.

### The start

Beside a store that nobody declared and that the work just fills, the old safe start kept every window on 12 seeds of 12. A level that doubled in 0.7 s did so on none.

| Start | Seeds of 12 that held |
|---|---|
| A slower approach to the whole level; with a coin | 1; 1 to 2 |
| Paced by a regression on the work | 1 |
| The level falls as demand rises | 5 |
| The fleet's level runs ahead. It had lagged, and so released work that the cell had not paced. | 8 |
| The regression compares a slice with the last second, half of the slices are off, and the level may shrink | **11** |

The effect is only 6% at the last safe dose, in a noise of 6% a slice. So **8 s and this promise exclude each other** at 750 requests/s. A start takes 9 s, against 14.

### The cost

Replayed, `ordinary-day` with 300 hosts lost 8.7% of its work, of which the fleet's routine is 1%.

| Change | Gain |
|---|---|
| The fleet tests half as hard until the doubt is 0.7 | 8.4 to 5.9%, for verdicts 0.4 s later |
| A rise that passes while the work runs takes its doubt back | 5.9 to 5.4% |
| A small endpoint's say counts in proportion, and a rise is told of once | Cells' tests of it fell from 1.1% to none, but the sum hardly moved |
| Not kept: the chance of a slice off follows the doubt | Nothing here, and 3 more windows in `hidden-store` |
| Not kept: a hold in the fleet too | It cost 9%, since the fleet hears 2 s late that it was needless |
| Not kept: higher bars for symptoms and for mild harm | 5.9 to 3.9%, but harm of 15% then took 17 s, and a third of harm to the tail was missed |

So **what stands between this and a cost of 0.015 is the target of 6 s**: each real disturbance is tested for one round trip of the fleet's reports.

### The CPU of a slice

With 16 plans and 16 endpoints it was 5.6 ms, and is 0.4 (`go test -bench Slice ./internal/harm`, on a crowded machine, before the last shape was added). Only the signals that are most in doubt tell sets of plans apart, and a suspicion is worked out once.

### A swamped store

The tester made a plan 60 times as dear to a hidden store, while hosts lost 2% of their time. Probes are then blind, and up to 10,771 requests failed. Each cause had to go.

- No size could explain gross harm at an eighth of the work, so there was no verdict. A shape now has its whole effect at any dose, and levels go down to 1/512, which rests at nothing.
- Each opening of the breaker put the hold back to an eighth or more. It now goes by the dose that tripped it.
- Harm that began during a long turn off met all of the work at once. Such turns now open from low, and so does work that has been off for 2 s.
- A probe's return, and the end of a wait for one, jumped to all of the work. A hold now rises only by rungs, and after 15 times the latency the trial yields to nobody.

Letting probes see up to 4% of stolen time, in place of 1%, was not kept. It broke 15 windows in place of 26, but failed no fewer requests, and took `busy-vms` from 0.50 to 0.475.

### Earlier failures

- **A model's odds are no evidence.** On a busy VM they reached 0.99 when a spell of stolen time ended during a pause. Following the loss by ratios, and tests that tire, brought `busy-vms` from 0.16, 0.31 and 0.60 to 0.52 to 0.61.
- **A breaker that opened once.** The store filled again, no toss then showed anything, and 52,352 requests failed. Now it opens again, no bet is placed behind a backlog, and trouble is not learned as noise.
- **Sparing a plan after a few tosses.** One lucky arm cleared a guilty plan, and 18 to 20 windows broke. Gross harm cuts every plan that uses baseline's hosts.
- **A trial on each host** (`bench/patches/trial-on-each-host.patch`, which applies to f6f1e92d) broke 20 to 30 windows in `one-bad-vm`. A gate reads its loss only twice a second, and one core's reading is too noisy.
- **Thinning in place of stopping** was rejected on paper. A coin between all and 1 - d of the work costs d/2 and tells d²/4. Stopping with the chance p costs p and tells p.
- **Four seeds cannot judge** a result that is either about 5 or about 55. Twice a change looked like the cure, and new seeds undid it.
- A search over 48 constants only wandered. Raising the noise at every sudden rise compounded behind a queue, which then stayed full.

## What is left

1. **Plans are not told apart at a start.** Its pace goes by all of the work, so a harmless plan is held at 2% beside a harmful one, and no cut is listed. The regression needs a term for each plan, and arms that stop one.
   After a verdict on 50% harm, an innocent plan has about half of its work for a minute. Delaying the verdict by six tosses raised that from 0.21 to 0.40 and from 0.38 to 0.62, and was not kept.
   A new plan that is 25 times as dear to a hidden store breaks 14 to 19 windows, where the old guards broke 8.
2. **Cells share no evidence.** At full size one slice off tells far more than a verdict needs, so there the fleet could thin the work by a quarter in place of stopping it. The leader could also multiply cells' bets on lagging harm.
3. Cuts are shares, and ignore value. The leader should turn its level into a toll.
4. The package has more constants than before, not fewer. Probes and the trial both answer gross trouble, and `yield.go` exists only because of that.
