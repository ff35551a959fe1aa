# The simulator gave the two halves different neighbors

Two runs broke a window for no known reason: `ordinary-day --hosts 75 --seed 501` (2.00% in one second of zone b), and `full-size-day --hosts 300` (1.33% from 95 to 100 s in zone c).

**How it was found.** The slow requests had attempted nothing, and were about 20 ms slower than in the control. A log of each host's half seconds showed that in both runs one host had the longer queue, and that it had a neighbor.
My first guess was Ebb's messages on a full host. It had seven more than in the control, which is 0.1 ms. Yet its baseline had got 16 ms less CPU in that half second.

**Cause.** A neighbor takes each millisecond by a draw for the host, the core and the time. A task may start just before another gives up its core, and it was then given a core number past the host's last.
From then on, baseline in the treated half met the draws of a core that does not exist. On a host that is full, two such series differ by about 9 ms in 300, either way. In other seconds the control was the slower half.

**Fix.** Such a task meets the draws of a real core (`lab/sim/neighbor.go`). The neighbor takes as much as before. Zone c's worst window went from 1.19 times the control's p99 to 1.06.
`TestANeighborTakesTheSameTimeFromATaskThatStartedEarly` keeps it. On hosts of several cores the halves can still use different ones, as real hosts do.
