# The speed of the dispatcher

The aims were 40,000 calls of 2 KB a second on one core, 200 µs added at p99 at half of that, and a front end's CPU within 1.4 times the control's.
In `steady` the first version's relay spent 42% of its time in system calls and 21% in futexes. `bench/dispatcher` was written to find the floor.
Today's figures are in [docs/speed.md](../docs/speed.md#the-dispatcher). Those marked *loaded* are from four cores of a machine with a load average of 50 to 115,
where the same build varied by a fifth or more.

## The roofline

A call is two wake-ups, two reads, two writes and four copies across the kernel's edge. The copies are under 2 µs. The rest was guessed at 15 µs, which was wrong:
on this VM a loopback write runs the receiver's TCP and wakes its core, and a core that has halted is slow to come back. `bench/dispatcher/forwarder.go` does only that much, on one thread.

| Calls a second | The forwarder | The dispatcher |
|---|---|---|
| 2,000 | 146 to 168 µs a call; adds 0.22 to 0.29 ms at p99 | 152 to 167 µs; adds 0.37 to 0.39 ms |
| 20,000, with every core kept awake | 46 µs a call; p99 38 to 50 ms | 50 µs; p99 9 to 16 ms, against 0.5 ms direct |

So a hop through the kernel's TCP cannot add only 200 µs at 20,000 a second on one core here: the forwarder is saturated. It is not quite the floor. It has a connection for each
pair of client and host, so it seldom shares a write, and at 2,000 it wakes Go's monitor thread as the dispatcher once did.

At 28,000 a second (loaded), the relay's time is 30% system calls, 27% deciding, 15% decoding and 3% encoding. The collector takes about a fifth, partly within those.
With writes fully shared a call took 19 µs at best, so the ceiling is near 50,000.

## What each change gained

| Change | Before | After |
|---|---|---|
| The goroutine that decides writes the frames (`link.Outbox`), and a busy link reads 32 KB at once. Reads a call at 40,000/s | 2.3 to 6.3 | 0.26 to 0.37 |
| The same, CPU a call at 2,000/s on one core (loaded) | 261 µs | 248 and 278 µs: no gain. One core has no other thread to wake. Several were not measured apart. |
| Reads and writes that the runtime is not told of (`transport.Unwatch`), at 2,000/s (loaded) | 278 µs, 5.0 context switches | 208 µs, 1.4 |
| Both, on a quiet machine | 220 to 225 µs; p99 1.2 to 1.3 ms | 149 to 182 µs; p99 1.0 to 1.1 ms |
| A gate with many idle cores no longer tells of each job's arrival. The relay's reads a call | 6.5 | 5.3 |
| `Yield` polls with an eventfd in place of a pipe | 2.9 µs | 1.8 µs |
| A plan's goroutine grows its stack first. Share of a front end's CPU, from few samples | 2.0% | 1.5%, with a third more attempts |

The monitor thread was the surprise. Any ordinary system call in a process that has been idle wakes it, and it then wakes every 20 µs for 50 rounds. That was 25% of the relay's samples.

## What failed, or was left

- **Letting other readers run before a flush**, when the last write had just ended. It was meant to gather frames across connections, and writes a call stayed
  the same (1.25 and 1.44 with it, 1.45 and 1.47 without, at 15,000/s). With 56 connections, two frames for one seldom meet. It was removed, after the runs in docs/speed.md.
- **Unwatching the gate's connections.** With `--burn 3ms --gates 1` on one core (loaded, one run each), a job's cost beyond its burn fell from 1,220 to 890 µs at 30% load,
  and from 620 to 500 µs at 75%. It is not done, because the sleeping monitor is what preempts a handler that never yields. Baseline would wait behind one until the process's next timer.
- **A larger heap.** `GOGC=400` took the median at 40,000/s from 7 to 12 ms down to 7 to 8. It would also multiply what a flood can hold, so it is left to the operator.
- **Keeping cores awake** (`--awake`) made the saturated runs no better.
- **Not tried:** pooling decoded frames, forgetting finished orders in batches (each wakes the timer once), and shedding load before answers are late.

## Front ends

`ebb lab run steady --hosts 6 --work timed --duration 20 --pairs 1 --profile`, loaded, gave 1.69 and 1.23 times the control's CPU with two seeds, and their profiles 1.39 and 1.25.
The first version gave 1.54 (profile 1.39) in one run of 15 s, with a quarter fewer attempts. That is too noisy to show a gain. Of the treated front end's CPU, plans take 9%,
their writes 4% and their reads 3%. The lab's recording of outcomes takes 7%, a third of it in growing a new goroutine's stack, and has a timer's wake-up for each outcome besides.

On the standard rig, a treated front end used 27 s more CPU than its control's 34 s (`steady --profile`, one pair). No part of that is large, and nearly all of it runs on a cold cache:

| Part | Seconds |
|---|---|
| Plans: Lanternfeed's own lists, encoding, and a goroutine for each part | 7.7 |
| Reading from the dispatcher; writing to it | 3.5; 2.6 |
| Go's scheduler, mostly waking | 3.3 |
| Outcomes: the lab's timer and log for each, and `Record` (1.2) | 3.0 |
| Deciding; metering; the token | 1.9; 1.0; 0.6 |

The last stage's answers now leave the dispatcher in one write. `steady` gave 1.63 afterwards, over three pairs. Earlier runs gave 1.54 to 1.85, so the gain is within the noise, and 1.4 is missed.
Reusing goroutines would save about 3% of the whole, by that profile, and was not built.

## Payloads through the dispatcher, or direct

`direct` in the benchmark sends the same calls over package `lane`, straight to the host.

| Size | Added to the median | Added to the CPU of all processes |
|---|---|---|
| 2 KB | 0.22 to 0.26 ms | 45 to 53% |
| 64 KB | 0.57 to 0.61 ms | 50 to 68% |
| 1 MB | 2.3 to 3.0 ms | 74 to 82% |

Direct calls win at every size, but these have no scheduler. To be bound late, one would first ask the dispatcher for a host, which is a whole round trip of small frames:
0.4 ms or more on loopback, and the network's besides. So passing the payload wins at 2 KB, is about even at 64 KB on loopback, and loses at 1 MB unless the round trip is over 2 ms.
That is an estimate from these figures, since no such protocol was built. Payloads go through the dispatcher.

The SDK's own connection is watched again. With unwatched reads, a plan that computes after its answer could keep baseline's answer unread until the next timer.
