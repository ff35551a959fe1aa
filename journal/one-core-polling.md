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

## A cheap clock

Leases must count through a suspend, which only `CLOCK_BOOTTIME` does, and reading it is a real system call. We guessed 60 to 100 ns; it was 200, and the gate's cost to a baseline call was 617 ns.
A suspend also moves the wall clock against Go's monotonic one, and both of those are read without the kernel. So the kernel is asked only when they part. The cost fell to 207 ns.

With 32 cores doing nothing but beginning and ending calls, the one shared counter costs each 3.5 µs, at 9 million calls a second in all. Packing three counters into one word changed that
by only a tenth. Striping it would make the gate's view of free cores approximate, and was not built; [a later design](many-cores-calling.md) keeps the one counter and touches it less.
