# The last windows of a zone that dies

## The problem

`zone-loss` and `full-size-day` are inconclusive or broken in the windows that hold zone b's crash, and nowhere else. The requests inside its front ends never get a reply, so they count as infinitely slow.

## What binds

By Little's law, a zone holds its rate times its mean latency. A 5 s window that began L seconds before the crash has its rate times L requests. So the share that is lost is the mean latency over L, at any size of fleet.
Windows start every second, so L takes five values. Where the share is over 1% in the control too, the limit is infinite and the window holds. The next window has the least room.

These are three pooled pairs of `ebb lab sim zone-loss --pairs 3 --duration 50`, recomputed from the raw rows. The mean latency is 19.0 ms against 14.8, and 121 requests were inside against 91. The limit is 1%.

| L | Requests | Gate 1 | Gate 2 | Gate 2, of the replies alone |
|---|---|---|---|---|
| 4.3 s | 26,827 | 0.74% | **1.03%** | 0.52% |
| 3.3 s | 20,601 | 0.83% | **1.26%** | 0.44% |
| 2.3 s | 14,390 | **1.01%** | no limit | 0.31% |
| 1.3 s | 8,061 | no limit | no limit | no limit |

- **Gate 1** fails whenever some L is between 100 times the two means, or a little more, as ordinary slow requests add about 0.2%. Here that is about one time of crash in two. Every millisecond of mean wait adds about a tenth to that chance, so only a system that never waits for a plan is safe.
- **Gate 2** is of replies that are labeled baseline. The checker puts every request that is not labeled enhanced there, the lost ones too, while coverage halves the number that they are divided by. With no added wait at all, the control's 91 would still be 0.92% by themselves.

In `ebb lab sim ordinary-day --hosts 19 --shards 1 --random-faults 200 --seed 9500000 --pairs 1`, 17 schedules failed, by 1.00 to 1.97%. The worst window of each holds the instant of a zone's crash.

## Options

| Option | Why not |
|---|---|
| Shorter waits | The chance falls only in proportion, and harvest with it. |
| Less coverage | It helps only gate 2, and only by giving up most of the harvest. |
| Sending baseline's reply at once, and the better one later | That is another interface, which callers do not have. |
| Stopping plans before the crash | A kill gives no notice. A front end that drains loses nothing. |

Neither the system nor the gate was changed. [The guarantees](../docs/guarantees.md#where-they-end) state the limit.

## A change to gate 2 that was not made

The lab's specification defines gate 2 as the "p99 of replies labeled baseline, fallbacks included". A request that got no reply has no label, so one could leave it out.
But the specification also says that every scheduled request counts, and that a failure is infinite. The checker keeps the stricter reading.
The looser one would not remove the limit, since gate 1 fails by itself for some times of the crash.

## What the tests hold

`TestADyingZoneKeepsItsLastWindows` is expected to fail. It replays the 25 kept schedules with at least three pairs, and `zone-loss` and `full-size-day` at 300 hosts with one. One that has any window over 1% is skipped, and does not pass: 23 of the 27 are.
It fails outright unless every such window contains the crash, is the dying zone's or one second of the whole fleet, and has at most 1.5% over its limit. The worst has 1.4%. Every other promise must hold.
An earlier test passed while it excused those windows, with no bound and from one pair. It had first excused only the dying zone's own. Six schedules then failed, by 1.01 to 1.21% over nine pairs, each in one second of the whole fleet that contains the crash.
The replays now take about 20 minutes of CPU, against 12. Their pairs run side by side.

## The standard procedure

Single pairs had left both scenarios inconclusive. The default three pairs settle it, so none is added: both **break** gate 2 in zone b. These are `ebb lab sim` at 9a7a0df, with c1910e6 in brackets.

| Run | Verdict | Over the limit in the worst window | Inside the killed front ends, against the control |
|---|---|---|---|
| `zone-loss` | Broken | 127 of 9,711 from 39 to 44 s: 1.31% (1.31%) | 125, against 93 |
| `zone-loss --null` | Holds | | 93, against 93 |
| `full-size-day --hosts 300` | Broken | 202 of 14,586 from 74 to 79 s: 1.38% (1.39%) | 199, against 141 |
| `full-size-day --hosts 300 --null` | Holds | | 141, against 141 |

A simulated null run's halves are identical, so it excuses nothing. Three pairs at 3,000 hosts take over two hours of CPU, and were not run.
All but two or three of the requests over the limit are the lost ones. The control's own would be 0.96 and 0.97% of these windows, so at this coverage only a mean wait under a millisecond would fit. We found no honest way to give them more room.
