# Does the gate break its promise in a plain server on one core?

## The problem

A trial by a model, on a shared VM, put the gate in a plain `net/http` server on one core at 60% load. Its p99 was 1.11, 1.31, 1.39, 1.11 and 1.26 times the control's. Each figure was one run of 8 to 30 s over another, made at a different time.

## The measurement

`bench/twin` alternates spells of 1 s that replay the same calls, in three arms: past the gate, through it with no extra work, and with extra work. It also gives each host's nth call its nth answer. The p99 of those latencies, *in order*, grows with the server's work, and not with the order in which it does it.

`twin race --for 60s design=gate,hosts=6,cores=1`, on a quiet machine. Ranges hold 90% of what resampling the spells gives. The calls were then sized without their HTTP, so the load was somewhat over 60%.

| Server | Control's p99 | With extra work | The same, in order | Gate, no extra work | Its CPU | Spare CPU served |
|---|---|---|---|---|---|---|
| Plain | 35.9 ms | 1.037 (1.01 to 1.06) | 0.992 | 1.034 | +1.2% | 43% |
| Plain | 36.0 ms | 1.044 (1.02 to 1.07) | 1.003 | 1.035 | +1.1% | 44% |
| Calls wait their turn | 35.7 ms | 0.921 | 1.011 | 0.932 | +1.9% | 42% |
| Calls wait their turn | 35.8 ms | 0.928 | 1.024 | 0.934 | +1.8% | 42% |

The control shares its process with the gate there. So I also ran servers with no gate beside servers with one, with no spells, at a true 60% (`--always --for 30s design=none,hosts=6,cores=1 design=gate,hosts=6,cores=1`, twice): 29.2 and 29.0 ms without, 28.9 and 30.4 ms with, and 52% and 51% of the spare CPU served.

On the shared machine, the paired benchmark gave 1.13 (1.03 to 1.19) with 0.9% of the time stolen, and 1.15 (0.97 to 1.35) with 2.9%. With a queue it gave 0.89.

## What it means

**On quiet cores the promise holds, at 0.99 to 1.05.** The 4% is not extra work's: it is there without any, and in order it is gone. What is left is the order in which a Go process with one P takes its calls. It reads its sockets in batches, and a call that is preempted after 10 ms goes behind the next batch. That costs the control itself 11% (35.9 ms, against 32.4 in order). The gate moves that cost up a little, and in a server that has a queue its polls remove it.

The trial's figures were mostly noise. Its five controls alone ranged from 34 to 44 ms, and a sixth was 50. But both of my runs with stolen time were over 1.10 too, with wide ranges. I cannot rule out that the order gets worse when a host is paused.

Nothing in the gate was changed.

Three later runs of `design=gate,hosts=4,cores=1`, on a VM with other work, gave 1.02 (0.98 to 1.08) with 0.2% stolen, 0.99 (0.94 to 1.03) with 2%, and 1.29 (0.84 to 1.68) with 4 to 6%. In the last, the gate with no extra work had 1.35, and in order it was still 1.26. So that run shows pauses, and neither extra work nor a worse order.

## Wrong guess

I expected baseline's own polls to be the cause, since they let calls overtake. They stop for a minute at the first overtaking, so they cannot be. Which of the gate's timers or goroutines shifts the order was not found.

## Next

Run `design=gate,hosts=6,cores=1` with and without `queue=true` under pauses of a known share. If only the plain server breaks, have `ebbhttp.Middleware` make calls wait their turn on one core, which would also take 8% off p99.
