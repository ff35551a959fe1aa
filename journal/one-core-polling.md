# Giving way when every processor is busy

## The problem

Slices let extra work give way to a baseline call that the gate knows of. But Go reads its sockets only when a processor has nothing to run, or every 10 ms. On a one-core host full of extra work, the call just lies there.

## Options

`go test ./gate -run '^$' -bench WakeBehindWork`: a message's round trip through another process, while 50 µs slices fill the only P.

| Between slices | p50 | p99 |
|---|---|---|
| Nothing | 22.8 ms | 32.2 ms |
| `runtime.Gosched` | 10.2 ms | 10.4 ms |
| **Wait on a pipe that is already readable** | 0.12 ms | 0.22 ms |

`Gosched` does not help because the scheduler finds the yielding goroutine again before it polls. A goroutine that parks on a file makes it poll at once, on the same thread.
Spare Ps would also work, at the price of thread switches on one core and of a setting that every user would have to know.

## Polling from baseline can harm baseline

On one core, baseline's own `Yield` polls too, so that the gate can answer clients while a long call runs. Lanternfeed makes the calls that it reads wait their turn.
A reviewer asked about a server that does not. There each call that is read starts at once and shares the core, which lengthens the slowest calls most. It does so in the control too, so no ratio shows it.

`steady`, three pairs of 30 s for each design:

| Baseline's `Yield` | Control's p99, no run limit | Lanternfeed: harvest, wasted CPU |
|---|---|---|
| Always polls | 72 to 76 ms | as the last row |
| Never polls | 54 ms | 0.610 to 0.623, 14 to 15% |
| **Polls, but stops for a minute once a poll has let one call overtake another** | 54.1 to 54.5 ms | 0.626 to 0.630, 8% |

With the last, the server with no run limit had p99 ratios of 1.007, 1.015 and 1.035, with one window of 1.154 in a single pair, and wasted 14%.

## A cheap clock

Leases must count through a suspend, which only `CLOCK_BOOTTIME` does, and reading it is a real system call. We guessed 60 to 100 ns; it was 200, and the gate's cost to a baseline call was 617 ns.
A suspend also moves the wall clock against Go's monotonic one, and both of those are read without the kernel. So the kernel is asked only when they part. The cost fell to 207 ns.

With 32 cores doing nothing but beginning and ending calls, the one shared counter costs each 3.5 µs, at 9 million calls a second in all. Packing three counters into one word changed that
by only a tenth. Striping it would make the gate's view of free cores approximate, and was not built; [a later design](many-cores-calling.md) keeps the one counter and touches it less.

## The rates of polling

Go reads its sockets only when a processor is idle. So when work fills every processor, `Yield` makes the runtime poll, every
80 µs in extra work. On a one-core host baseline's `Yield` polls too, every 400 µs, so that the gate can answer its dispatchers,
and less often once the host is over 65% busy. If a poll lets one baseline call overtake another, baseline stops polling for a minute.
So a one-core server that runs one call at a time wastes less extra work.
