# Keeping the rig out of its own measurements

## The problem

A window is void if the load generator or a client lags by 1 ms at p99, and the latency gate allows 10% on a p99 of 56 ms.
The rig's own timers, logs and collections had to cost much less. All figures are from a 32-core AMD EPYC VM, one run each.

## Pacing

`go test ./lab/load -bench Lag`, at 1,500 sends a second:

| Way to wait | p50 late | p99 late |
|---|---|---|
| Go timer | 522 µs | 1,054 µs |
| `nanosleep` | 94 µs | 138 µs |
| **`nanosleep`, then spin for the last 2 ms** | 0 | 0 |

The generator spins when it has a core to itself, and only sleeps when it has not. In a real run it was 19 to 50 µs late at p99.

## Logging

A host's rows must survive SIGKILL, so they cannot wait in a buffer. `go test -C bench ./nodelog -bench .` writes 128 bytes every 200 µs beside three files that sync without pause:

| Where a row goes | p50 | p99.9 | Worst |
|---|---|---|---|
| A file | 1.3 µs | 35 µs | 90 µs |
| A mapped file | 0.03 µs | 110 µs | 172 µs |
| A pipe | 11 µs | 53 µs | 86 µs |
| **A file in memory** | 0.8 µs | 24 µs | 37 µs |

The guess was that syncs on the same disk would stall the first two for milliseconds. On this disk they did not, and any of the four would do.
The file in memory stayed because it has the shortest tail, can never fill up as a pipe does, and lets the lab read rows as they come, which triggers and the demo need.
The lab's own process does all the compressing.

## Clients' pauses

The first run of 25 hosts had treated clients picking requests up 2.5 ms late at p99, against 0.33 ms in the control. That counts against Ebb, though it comes from packing 28 clients in a process.

| Change (`steady`, 16 s, treated) | p99 | p99 in the first second |
|---|---|---|
| None | 2.5 ms | 29.5 ms |
| Collect every 256 MiB and not every 64; grow the table of open files at the start; begin once every client has a lease | 0.8 ms | 4.5 ms |

The three went in together, beside other work on the SDK, so their shares are not known. A collection took 15 to 23 ms on a client's one core, every 5 s.

About once a second, some client still stopped for 5 to 28 ms. The guess was first touches of fresh memory, which are dear in a VM. But a loop that touched
memory and slept lost its time waiting for its core, and not in the touch. The likely cause is a periodic kernel thread of the VM (`kdamond`, 0.8% of a core).
It can land on any core in either half of a pair, and the rig does nothing about it.

That last treated run had a p99 of 0.91 times a control from 15 minutes and several commits before. So a copied control is marked as not standard, and is no evidence on latency.

## Sleeping cores

An hour later the same rig failed `--null`: 75% of windows were void, with about 1% of CPU time stolen by the VM's host. No build or test was running. The generator, which spins, was mostly on time,
and the clients, whose cores are three quarters idle, were not. An idle virtual core goes back to the host and must be scheduled again.

| Clients' cores (`steady --null --duration 10`, alternating, two runs each) | Pick-up lag at p99, in each 5 s |
|---|---|
| Left to sleep | 0.38 to 1.17 ms |
| **Kept awake by a process in the kernel's idle class** | 0.20 to 0.34 ms |

The rule for void windows is unchanged, and both halves of a pair get the same.

## Raised priority, and why it went

For a while the rig started hosts and clients at nice -15 where it was allowed to, to keep the machine's other work off their cores. Ten scenarios passed that way.
A reviewer who had not written it judged the test less strict: a user without root does not get that priority, and it also put the hosts ahead of Ebb's own control plane.
It was taken out, and every scenario was run again. The first four runs without it, on a busy VM, were all inconclusive at three pairs:

| Scenario | Harvest | p99 ratio, whole and worst window | Why |
|---|---|---|---|
| `gray-failures` | 0.607 | 0.974, 1.068 | 1.03% of one second's requests over the limit |
| `ledger-faults` | 0.602 | 1.072, 1.211 | 8% of windows void |
| `steady`, four-core hosts | 0.463 | 1.043, 1.100 | 1.01% of one window's requests over the limit |
| `mass-stall`, four-core hosts | 0.365 | 1.027, 1.103 | 9% of windows void |

Pairs were added to them, but that machine was shut down with the results.

## The waker ran ahead of the clients

Treated clients still stalled far more often than their controls. The guesses were collections, and then `kdamond`. But a client collects once in 15 s, and `kdamond` was on no client's core in a treated run that had 27 stalls.
Go's trace showed reads and writes that cannot block taking 4 to 8 ms. A trace of context switches showed who had the core: the process that keeps it awake. The idle class has a small weight, not none, and a client that has been busy loses its turn to it.

| Waker (`steady`, treated, 10 s on three cores, two runs each) | Time it ran while a client waited | Times over 1 ms | Longest |
|---|---|---|---|
| Spins | 708, 744 ms | 117, 130 | 6.4 ms |
| **Yields in a loop** | 5, 3 ms | 0 | 0.9 ms |

A reviewer who had not written it found the rig as strict: no gate changed, and it probably helps the treated half more, but only by removing what no user has. Controls from before it must not be mixed with runs after it.
Stalls over 10 ms remain: 19 to 25 half seconds in a treated `mass-reclaim`, against 2 or 3 in its control. Their cause was not found. A client's core is nearly half busy with extra work, a third of that in writes.

## The stub model's timing

`burn` leaves out every gap of over 5 µs on the monotonic clock. With `timed`, a call of 1.6 ms takes 1.75 ms on an idle host (`go test ./lanternfeed -run - -bench Hold`).
