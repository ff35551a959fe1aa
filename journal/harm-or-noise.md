# Harm or noise

## The problem

On 29 shared VMs, a run with no extra work had a p99 of 1.2 to 2.0 times its twin's. The latency gate could judge nothing there. [The procedure](../docs/lab.md#on-a-noisy-machine) was fixed before it was built; these are the choices that it left open.

| Question | Choice | Why |
|---|---|---|
| How a second is off | The SDK treats its requests as in a quiet period | With the off switch or `Exclude` they would not count as demand, and prices would fall. |
| A slice with under 1,000 requests | The checker joins seconds of one parity | Every run keeps the same rhythm, and slices follow the load. |
| Adjacent slices | Each is used once | The interval and the sign test take the means to be independent. |
| "Broken in two pairs" | Void windows count | It is the stricter reading. |
| Only the first null and interleaved run count | The run's folder remembers them, and refuses others | The lab cannot know of runs that it is never shown. |

## On modelled noise

`go test ./lab/check -v -run 'InterleavingTells|Thrice|NoiseAlone'`. The model has a factor for each run, a drift over seconds, a factor for each second, and stalls that slow a clump of requests. Pairs are added as the lab adds them.
No recorded noise from separate machines was at hand.

| Trial | Calm | Stormy | Limit |
|---|---|---|---|
| No harm: interleaving is broken (200 trials) | 0% | 1.5% | 5% |
| 15% added to every on slice: it holds (200) | 0% | 0% | 1% |

Run once with 25 seeds for each case, where the tests have fewer: three times the latency, steadily or in one window of every pair, was put down to the machine in 0 of 150 trials.
With no harm, 13 of 18 failures under occasional stalls were put down to it, and 10 of 22 under the stormy model. So the procedure errs towards blaming Ebb.

## A killed front end

The first rule failed any scenario that killed a busy client, since replies that wait are inside for longer. They are now counted apart, and each must have had a reason to be there.
That alone would have left a real run to chance: a restart takes some milliseconds more in one half, and loses some requests more. So the generator loses requests by the schedule, and goes round the new process for a second.
In a timed run with three kills, both halves then lost the same 410 requests outside, and 33 against 18 inside.
