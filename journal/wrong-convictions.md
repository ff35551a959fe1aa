# Fewer wrong convictions, and cheaper ones

## The problem

Healthy starts were sometimes held near zero, and trouble that flickers by itself cut cells for minutes. Traces showed several causes, where I had expected one.

- The first readings of a start are the reference for all others. Their noise was set from an average load that still included idle time, so they were trusted twice too far.
- A verdict on growth lasted until its evidence faded, and a held plan brings no new evidence.
- After a cut, any hint of 5% sent a plan back to rest. A busy cell wanders that much by itself.
- A probe could acquit although the slowdown had wholly gone, because reports that came in a lump looked like more requests.

## Starts

Busy and healthy starts are as in [the earlier entry](safe-start-by-regression.md). Its measure, *low*, also counts a finished start that meets one probe of 2 s. I added *held* after seeing that: it counts starts that never reach 0.8.
`go test ./lab/sim -run xx -bench HealthyStarts -benchtime 600x` reports both, on the first row's seeds. The busy seeds are the same in every row, so the last is flattered by my choices.

| Rules | Busy, of 200 (worst) | Healthy |
|---|---|---|
| Before | 10 (2.56) | 6 low and 4 held of 600 |
| Only: no work at all under a verdict (dropped) | 10 (2.56) | |
| Only: a draining queue is not drift, and a plain slowdown stops growth | 9 (1.43) | |
| That, with honest noise for the first readings | 10 (1.51) | 1 low of 500 |
| Only: trouble that has gone never acquits | 10 (2.56) | |
| That, with a lower bar when cells agree | 7 (1.30) | |
| All of those that were kept, and a term of 20 s | 9 (1.42) | 3 low and 1 held of 600 new |
| No load from part of a reading | 8 (1.42) | 12 low and 1 held of 800 new |
| A slow retry after the term (final) | 5 (1.42) | 6 low and 1 held of 600 new |
| Ebb attached, with no extra work at all | 5 (1.25) | |

The last held start was the limiter's false alarm. Two more of the 800 were slowed for longer than a probe.
Three of the five busy failures also fail with no work: one machine is full without Ebb, and reports and terms add about 1% to it. The slow retry may move some harm past the 30 s that are judged.
Of 60 starts of 45 s beside five ungated stores, 7 now break p99, against 10. Coverage there fell from 0.149 to 0.139.

## Cuts

These use the cell of `flicker_test.go`, with a squeezed host, and 40 seeds of 180 s. Each figure is the plans' mean share.

| Rules | One wrong cut | Spells of 1 s, 3 s apart (cuts of a minute) |
|---|---|---|
| Before | 0.68 | 0.82 (9) |
| Only: plans regrow together after a first cut | 0.71 | 0.84 (4) |
| Only: a hint must pass the endpoint's own noise | 0.79 | 0.83 (9) |
| Both | 0.84 | 0.84 (4) |
| And no strike for a relapse at rest (dropped) | 0.84 | 0.84 (4) |
| And four probes for trouble that was seen without the plans | 0.84 | 0.88 (1) |

Over all kinds of flicker, 4 runs of 480 have a cut of a minute, against 20.
Used for every cut, the quicker regrowth took `hidden-store` from 8 broken windows to 13. Turning growth back at a hint left it at 13. So it applies only where baseline neither failed nor doubled its time, and that scenario is at 8 again. A wrong cut for gross trouble still lasts a minute or more. (For failures, that is [since fixed](bugs/bug-wrong-cut-for-failures-lasts.md).)
Other cells were not tried as controls: they say that trouble is local, but not whose it is.

## A plan that was not running

`TestThePromisesHoldThroughAFront` once waited 90 s in vain for a new replica to serve. 400 plain repeats on loaded cores did not show it. With random spells of slowness added to its baseline, 1 run of 150 was held for over a minute.
The cell had convicted the plan while every replica was dead. It counted as active for 10 s after its last attempt, and noise kept step with two probes that stopped nothing. Its "harmful" rate was then what was left of a fading mean, so it regrew at almost no attempts a second.
Now only a plan that has run since just before the trouble can be guilty (`TestAPlanThatDidNotRunIsNotCut`). The first failure left no record of its reasons, so that this was its cause is likely, and not proved. Those tests now print the cluster's status when they fail.

## Results

Each is two simulated pairs at 300 hosts. Those marked * are from before the last two rows of the first table, and before the quicker regrowth was narrowed.

| Scenario | Before | After |
|---|---|---|
| `ordinary-day` | 0.632 | 0.638, against 0.662* with no events |
| `ordinary-day`, one pair at 3,000 hosts | | 0.635*, and latency holds in every zone |
| `full-size-day`, latency inconclusive | 0.601 | 0.606* |
| `hidden-store`, latency broken and ignored | 0.627 | 0.624, with no failure. Other cells keep 1.01 of their coverage. |

On real processes (`go run -C bench ./governor/twoservices -ebb EBB -trouble T`), one service kept 1.00, 0.95 and 1.00 of its coverage while another was slow, failing or squeezed. On crowded cores it kept 0.91* while that failed.

`internal/control/policy` had 6,011 lines in 0.3, without tests. What it has lost since is not a saving: the market (about 580 lines) only moved, and the governor's own package has about 2,200.

## On nearly full hosts

The harvest of `moving-tail` fell from 0.539 to 0.421, and that of `gray-failures` from 0.613 to 0.580. We first blamed the cells' cutoffs of a261a84, but the fall came before them.

| `ebb lab sim NAME --no-more-pairs` | `moving-tail` | `gray-failures` | The same, `--seed 40 --pairs 8` |
|---|---|---|---|
| 78e7b0c | 0.539 | 0.613 | 0.585 |
| 79791f1, before this entry's rules | 0.528 | 0.589 | |
| 9f0a224, with them, and just before a261a84 | 0.421 | 0.580 | |
| c1910e6 | 0.445 | 0.586 | 0.594 |
| 9a7a0df, with this fix and [a shorter cutoff](a-window-that-spans-a-fall.md) | 0.523 | 0.621 | 0.592 |

**`gray-failures` never fell.** New seeds show no change, so its 0.621 is luck too.

**`moving-tail` lost most of one pair to a wrong verdict.** It starts at a load of 1.18. The leader had 1.8 deviations of evidence, and the cell's trouble added one more and made the term 80 s.
That support assumed that a cell sees trouble in one healthy start of 40. At this load it probed in 22 of 40 (`--seed 500 --duration 40 --pairs 40`), and three of those were convicted.
A cell's trouble now counts for nothing on hosts that are over 70% busy. None of those three is convicted, and nor is the scenario's own pair. Real harm on such hosts needs the evidence that it did before this entry.

Teaching cells the noise of busy hosts would also spare the probes, of about 2 s each. It would make them slower to see real harm, and was not tried.

`full-size-day --hosts 300` still shows another long cut. In one of its three pairs at 9a7a0df, a squeezed host eased in two probes running, and zone c was held back from 29 s to the end. No pair had that at c1910e6, and harvest with latency ignored is 0.533 against 0.605. The cut was the cell's own (`formed:0@c` in the report's `guards`): at 300 hosts, each zone was one cell. It followed probes from 18 to 22 s and from 25 to 29 s. Whether the plans were to blame was not traced.

## Real starts

`bench/governor/starts ./ebb N` started `steady` 13 times at c1910e6, on a 32-core AMD EPYC VM that ran nothing else.
The last 11 reached 0.9 of their settled coverage in 16 or 18 s, with no probe. The first two came in the VM's first minutes of load, when it loses time to its hypervisor.
One lost about 6% of its CPU and had almost no coverage in 34 s. The other, for which a probe reported a loss of 13%, took 28 s.
