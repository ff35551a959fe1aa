# Hosts with several cores broke the latency promise

## The problem

`mass-stall --hosts 6 --host-cores 4` failed on real processes, twice: p99 was 1.170 times the control's in one pair, and 1.100 over three. The simulator gave 1.004.
The gate kept a core free and extra work gave way within a slice, as designed. Requests that attempted nothing were 2.5 ms slower at p99 all the same, even while the replicas were stalled and under a tenth of requests had extra work.

The first run was put down to a noisy machine, since a short repeat gave 1.044. Front ends were the next suspect, but they picked requests up only 0.1 ms later.
The kernel's own counts (`/proc/PID/task/*/schedstat`) showed it. A host's threads were runnable and not running for 0.065 of a core in the control, and 0.13 with extra work; on the shard, 0.10 and 0.26.
Go has no more threads computing than cores, so the kernel was putting two on one core while another idled, and it moves them only at its 4 ms tick. Each ticket wakes a thread, and each wake-up is another chance of that.

## Options

`steady --hosts 6 --host-cores 4`, 24 s, against one shared control whose waits were 0.093 on the shard and 0.066 on a serving host. Every run is listed, in two batches; the first began on a busier machine.

| Option | Waiting, shard | Waiting, serving | p97 of untouched requests, over the control's | Value a second |
|---|---|---|---|---|
| As it was | 0.26, 0.28 | 0.14, 0.13 | 1.095, 1.052 | 719, 787 |
| Extra work calls `sched_yield` between slices | 0.21 | 0.11 | 1.085 | 738 |
| A baseline call does not wake the dispatcher; extra work notices it at its next slice | 0.31 | 0.17 | 1.091 | 757 |
| One ticket a part, not four | 0.25 | 0.11 | 1.030 | 737 |
| **One ticket and `sched_yield`** | 0.16 | 0.08 | 1.014 | 753 |
| Those, and no waking | 0.19, 0.19 | 0.08, 0.09 | 1.005, 1.032 | 720, 737 |
| The same with two tickets | 0.21 | 0.10 | 1.040 | 749 |
| One ticket, no waking, and two cores kept free | 0.13 | 0.07 | 1.001 | 700 |

The ratios move by 0.04 with the machine, so the choice rests on the waits, which repeat well. Keeping two cores free is safer still and costs most of what deep plans bring: heavy alone delivered about 680.
Not waking the dispatcher was expected to help most, and made things worse.

Spinning idle-class processes on the hosts' cores, as the rig does for clients, would have been a fix for the rig and not for users. It did not work either: the control's own p99 rose from 24.6 to 30.4 ms.

## What it says about the guards

Neither guard cut anything. A gate times a baseline call from its handler's start, and this delay comes before that or falls on both of its samples. The fleet-wide quiet spells see it, but need a clear 7% to act, which leaves no room under a promise of 10%.
They catch gross harm. Staying well inside the promise has to come from the design.

## That was not enough

With one ticket and `sched_yield`, `mass-stall` passed on these hosts (1.047, worst window 1.078). `steady` did not. Each row is `ebb lab run steady --hosts 6 --host-cores 4`, three pairs.

| Build | Verdict | p99 ratio, whole and worst window | p97 of untouched requests over the control's, by pair | Harvest, with the gate ignored |
|---|---|---|---|---|
| One core kept free | **fail** | 1.047, 1.263 | 1.05, 1.03, 1.05 | 0.507 |
| Two cores kept free (commit 1343e63, reverted) | **fail** | 1.177, 2.274 | 1.09, 1.06, 1.07 | 0.376 |
| `--null` | inconclusive | 0.955, 1.151 | 1.03, 0.99, 1.00 | |

There are two things here.

- **Noise.** In either arm a host's queue jumps by 30 to 60 ms for a few tenths of a second, many times a run. The first half second has a p99 of 50 to 190 ms, before more than a dozen requests have attempted anything; that is the window of 2.274.
  This kernel is booted with `sched_vcpu_pack=15`, which by its name packs threads onto fewer cores. That setting belongs to the machine's operator and was left alone, so it is only a suspect.
- **A real cost of about 5%**, which leaves too little room for the noise. The guess was extra work on the reserved hosts. But with two cores kept free they ran almost none, and the cost was no smaller.

A fifth of the tickets' allowance, on top of two free cores, changed nothing in one run of 24 s either.

With the deep plans switched off (`--duration 24`, three pairs), untouched requests cost 0.99, 1.00 and 1.02 at p97, and harvest was 0.485. So the cost is not the replicas' burn or the front ends.
It comes with talking to the reserved hosts' gates at all. The next suspect is that a waiting ticket makes every baseline call wake the dispatcher.

## The cause, and a nap

That suspect was wrong too. A trace of every stage of every request, in pairs of 20 s, showed baseline calls that took 4 or 8 ms longer than their CPU time while another core idled.
Those are one and two kernel ticks: two computing threads were sharing a core. There were 50 such spells with extra work and 13 without. `sched_yield` does not part them, since both stay on that core's queue;
calling it from baseline made things worse (1.060 against 1.031).

The kernel does choose a core afresh at every wake-up. So `gate.Yield` now notes which thread last computed on its core, and a thread that has just displaced another sleeps for an instant. Baseline never does so for extra work.
It costs about 0.5 µs a `Yield`, only under a lease and with several cores, and needs no affinity and no privilege.

Polling the network from baseline, as on one core, had been added first, on the guess that a full host does not see its queue. Both rows of each table were run alternately, one pair at a time, on `steady --hosts 6 --host-cores 4`.

| 30 s, three pairs | p99 ratio | Worst window | The control's p99 |
|---|---|---|---|
| Polling alone | 1.128, 0.981, 1.192 | 1.32, 1.31, 2.20 | 29.5 to 32.9 ms |
| Polling and naps | 1.046, 1.012, 1.016 | 1.089, 1.036, 1.062 | 25.4 to 25.8 ms |

| 22 s, four pairs | p99 ratio | The control's p99 | The same, in a server that runs every call at once |
|---|---|---|---|
| Polling and naps | 1.017 to 1.029 | 25.3 to 25.7 ms | 28.5 to 28.6 ms |
| **Naps alone** | 0.981 to 1.014 | 26.5 to 27.3 ms | 26.4 to 26.9 ms |

Polling helps Lanternfeed a little and harms an ordinary server, so it went; it is kept in `bench/patches/poll-on-many-cores.patch`. The naps also took away the spike in the first half second, and much of what had been called noise.
They act in both halves of a pair, since a control's gates hold leases too. They have not been measured on a machine that has more busy threads than cores; there the gap between naps grows to 20 ms.

Whole runs settled it. Each build ran four pairs, alternately, at ordinary priority.

| `--hosts 6 --host-cores 4` | Without naps (dd64540) | With them (c356533) |
|---|---|---|
| `steady` | **fail**: 1.076, worst window 1.598 | pass: 1.012, 1.062 |
| `mass-stall` | **fail**: 1.096, 1.442 | pass: 0.995, 1.036 |

The first failed after every pair, and the second passed after every pair.
