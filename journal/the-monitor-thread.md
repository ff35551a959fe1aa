# A gate leaves Go's monitor thread asleep

**Problem.** On a one-core gate, a job of 2 ms took 3 ms of CPU at low load. An ordinary system call in an idle process wakes Go's monitor thread, which then runs every 20 µs for 50 rounds, on the job's core.
Relays already avoid that. [Gates did not](dispatcher-speed.md#what-failed-or-was-left), because a sleeping monitor cannot preempt a handler that never yields.

**Choice.** The monitor sleeps only until the process's next timer. So a gate that has had a job lately keeps a timer of 10 ms going, as clients already did, and Ebb's own connections are unwatched only while it runs.
By the runtime's design, preemption then takes 10 to 20 ms, as in a busy process. That bound was not measured.

Each figure is one run of `go run -C bench ./dispatcher --burn 2ms --gates 1 --clients 4 --length 3s`, with one core for each process, on a VM that had other work. Old and new ran alternately, and differed in this change alone on that path.

| Jobs a second | | Before | After |
|---|---|---|---|
| 100 | The gate's CPU beyond the job, µs | 985, 1,156, 1,238 | 366, 394, 455 |
| | A call's median, ms | 3.9, 4.4, 4.6 | 3.1, 3.2, 3.2 |
| 300 | CPU | 444, 427, 367 | 158, 233, 227 |
| | Median | 5.0, 5.5, 5.5 | 4.1, 4.3, 4.1 |

The monitor now has 0.7% of the gate's samples. Clients' CPU showed no clear gain. **The effect on harvest was not measured.**
Any other system call still wakes the monitor, baseline's included, so replicas should gain most.
The lab's log of each job was such a call. It is now raw too, which lowers the lab's own cost: a comparison with an older lab includes that.

## What failed, or was left

| Idea | Result |
|---|---|
| Raw calls under the race detector | Three gate tests reported races, since it learns the order of a write and its read from package `syscall`. Such builds use that package. |
| The same for a lane's server; reusing a client's goroutines | Written, but not measured, so not shipped. Growing plans' stacks is about 2% of a front end. |
| A relay naps, to gather frames | Not built. At about 9,000 frames a second, only naps that delay every call would save wake-ups. |
| Skipping the empty read after each frame | Not built. It would save about 1 µs a frame, and Go's poller forgets readiness between reads. |

In one timed pair of `steady` on 12 hosts, relays used 10.1 s, against 1.9 s in the control. Writes took 2.4 s, Go's scheduler 1.5, and reads, deciding and protobuf about 1.1 each. So halving a relay's CPU takes fewer frames, and [those have so far cost harvest](cheaper-calls.md#what-failed-or-was-left).
