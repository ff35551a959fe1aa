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
