# One governor in place of five guards

## The problem

Version 0.3 turned work down "to see" in five places: the safe start, lulls, failed baselines, deep queues and stolen time. A model's review, in the simulator and on real processes, found their scope wrong both ways.
One squeezed host of 3,000 took the fleet's harvest from 0.66 to 0.20, and another service's failures took it to 0.05. Yet harm in one cell of 120 failed 4,584 requests before anything acted.
With 0.3's decisions, `ordinary-day` harvested 0.08, and `hidden-store` 0.24 with 13,673 failed requests.

## The design

[The manual](../docs/policy.md#the-governor) describes it. These were the choices.

| Question | Choice | Why |
|---|---|---|
| How does a dispatcher hear of harm? | Clients report their baselines to it, at most every 150 ms | Orders say nothing of requests without plans, of other services, or of the time during a probe. |
| Who enforces a cell's cut? | The client | A plan starts before its verdict, and may call an undeclared store first. |
| A share or a rate? | Both | A share lets a burst through. A rate for each client means nothing where clients are many and thin. Nothing has to predict lulls any more. |
| Which statistic? | The mean logarithm of baseline's time | It adds up and subtracts, so the leader can leave troubled cells out. On recorded control runs with a made-up store, its signal to noise over 1.5 s was 1.3 to 1.8, against 1.7 to 1.8 for the lower half's mean. |
| What is the control? | The same cell without the plan, a moment later. For failures, also the plan's random holdout | Other cells say that trouble is local, but not whose it is. |

## The race

The second design has no probes. It halves the suspects while trouble lasts, accepts trouble that outlasts four halvings, and grows back in about 13 s ([the patch](../bench/governor/halving.patch)). It reads the same signals.
Each figure is harvest with the promises ignored, from `ebb lab sim NAME --pairs 2 --seed 501 --no-more-pairs`. The first two have `--hosts 75`.

| Scenario | Probes | Halving |
|---|---|---|
| `hidden-store` | 0.500, 35 broken windows | 0.503, 51 broken windows |
| `ordinary-day` | 0.602 | 0.044 |
| `gray-failures` | 0.566 | 0.338 |
| `bottleneck-shift` | 0.462 | 0.307 |
| `moving-tail` | 0.504 | 0.036 |
| `wide-store` | 0.379 | 0.168 |

Halving was written in one go and not tuned, so the gap flatters probes. It has no way to learn that a passing spell was not its doing, and pays for each one.
The 35 broken windows showed a real fault: one look of 250 ms took a draining queue for the cell's own level. With a second look they are 8.
In that `ordinary-day` run with probes, one second after a restart had 1.95% of one zone's baseline replies over the limit. The cause was not found.

## What each part gains

One pair each, on the scenario's own seed, at 300 hosts. Builds differ by about 0.01 by chance.

| Step | `ordinary-day` | `hidden-store` |
|---|---|---|
| 0.3's guards | 0.08 | 0.24; 13,673 failures |
| The governor | 0.612; the calm zone's p99 ratio is 1.07, and 1.15 at worst | 0.623; no failures; 14 broken windows |
| A cutoff for each cell | 0.593; that zone is at 1.006, and 1.03 at worst | |
| The leader waits where cells have probed for a bystander | 0.619 | |
| A second look, a deeper cut, and growth that ends at a hint | 0.613; latency inconclusive in this one pair (1.01% in one second) | 0.616; no failures; 8 broken windows |
| No guards and no cutoffs by cell (`--no-quiet-periods`) | 0.646; latency broken | |
| No events | 0.649 | |

At 3,000 hosts, the first 72 s of `ordinary-day` kept every promise that a simulation exercises, and harvested 0.611. All 15 older scenarios pass, and so do 360 random schedules of `steady` (seeds from 9100000 and 9200000).
On real processes, one service's coverage over 30 s kept 1.00 of its level when another was slow for 8 s, 1.01 when that one's host was squeezed, and 0.91 when it failed. Each is one run.
Metering a request twice, for the leader and the dispatcher, took 120 to 204 ns against 120 to 135 ns, in three alternating runs on a busy machine.

In `hidden-store` the other cells' coverage was 0.527 before the trouble and 0.524 after. Its latency verdict is still `broken`: the store gives way within half a second, and the retry does it again three seconds later.
No design avoids the first of those, since nothing is known of the store until it is slow.

## The safe start

Probes alone do not protect a start. A store that is four fifths full adds 7% to the mean logarithm, and chance moves that by 4% in 1.5 s. So growth also eases at a hint, which costs little when it is wrong.
These are 32 starts of 30 s beside an ungated store (eight seeds of four loads, from the heavier rows of [the first write-up](bugs/bug-k11-unsafe-start.md)), and healthy starts of `steady`.

| Rule | Broken, of 32 | Healthy starts that were slowed |
|---|---|---|
| 0.3: pause, dip, rest for 20 s | 9 | 1 in 40, in the review |
| No easing | 23 | 0 of 50 |
| Easing against a reference that follows in 40 s | 22 | 0 of 30 |
| A fixed reference, with arrivals taken from the estimated number of clients | 2 | 26 of 40 |
| Arrivals for each client-second, and one threshold at any load | 9 | 5 of 50 |
| A threshold that grows with the hosts' queues (kept) | 10 | 1 of 220 |

Half of the variance is the chance number of arrivals, so allowing for it is worth much. Two wrong rates hid that for a while: the first reports cover time before any request, and the estimate of clients is noisier than the arrivals.
Taking out the time that baseline queued at gates should do better still. It needs real gates to return that time with each baseline call, and was not built.

On real processes, on a quiet 32-core VM, eight starts of eight reached 0.9 of their settled coverage in 14 to 20 s, with no cut (`bench/governor/starts ./ebb 8`).
One start with timed work on five cores of an overloaded machine had two probes, and took 28 s.

## Other wrong guesses

- **Excusing a slowdown by any rise in requests.** A burst then hid its own harm. A rise of over 2.5 times now excuses nothing.
- **Watching for a relapse twice as long.** Spells that recur by themselves were convicted, cleared and convicted again, and kept 0.2 of the attempts. A plan that is cleared now earns an excuse for as long as its cut cost.
- **Leaving out troubled cells is enough.** Requests that began before their cell noticed still reached the leader, which cut every cell. It now waits 4 s whenever any cell has seen trouble.
- **Probing at once for a slow bystander.** A queue takes 4 s to judge at the leader, which is over a tenth of half a minute. A plan that fills something is nearly always late itself, so that is asked for first, or 15 s.

## What is left

- A probe stops all of an endpoint's plans, also those that turn out to be harmless, and after a conviction they grow back one at a time.
- A hot shard raises a cell's latency by about 20%, which takes two probes of 2 s to accept. `bottleneck-shift` harvests 0.40 in that spell, against 0.48 with 0.3's guards.
- The leader and each cell budget their probes apart, so several kinds of trouble at once can cost more than 3%, most of all in a short run.

## Further rules in 0.4

| Trouble | Who sees it | Plans that are probed |
|---|---|---|
| An endpoint's baselines are slower, or more of them fail, in one cell | That cell's dispatcher, in about a second if the trouble is gross | That endpoint's, in that cell |
| The same in over 60% of its traffic, or too thinly for any cell to see | The leader, 4 to 15 s later, once the cells have tried. It skips a slowdown that stayed while all cells probed at once. | That endpoint's, in every cell |
| The same at an endpoint that has no plans, or whose plans were not the cause | Either | All in that scope. A slowdown must last 15 s, unless a plan has just grown or become late. |
| A cell's reserved hosts lose 2% more of their CPU to hypervisors, or one is *squeezed*: baseline nearly fills it, and others take more than is left | That cell's dispatcher. [Each gate](../docs/gate.md#when-a-gate-holds-back) also protects its own host. | All in that cell |

Failures get no second try if the plan had just grown, or if its own holdout fails clearly less often. Nor does a burst that has passed. A cut for stolen time leaves 15%, and is tried again every 15 s. While none of a cell's reserved hosts answers, a cut for their trouble stands, and a probe for it ends in a cut.
After a probe that finds nothing, like trouble starts no other until that probe has cost only 1.5% of the time. A spell that is worse or longer is still probed. If a longer one goes in its probe and is back within 30 s, it is probed again at once. Trouble that stays is probed again after a minute, and then half as often each time.
A new leader keeps the leader's cuts, and a new version of a plan is free of all cuts. When a cell moves to another relay, its clients bring its cuts and usual levels along. A new cell whose plans are already running stops them once, for about a second, to measure baseline without them.
SDKs of version 0.3 obey only the leader, whose cuts then hold on all of a plan's endpoints. They do not say which endpoint failed, so the relay works that out from the requests that each client describes. If a client describes none, its failures are spread over its own endpoints.
