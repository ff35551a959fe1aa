# Where the time goes at full size

The main job is `lab/soak/full-size.yaml`: 3,000 hosts, 10,000 clients and 180,000 requests/s for 62 s. All 600 replicas go, with notice and then silently, and then 20 of 60 relays are killed.
This is one pair at e4bb02a8, on 226 shared AMD EPYC VMs with 1,556 cores, at least 3 ms apart by round trip.

**The hosts were timed: they slept for their work.** Burning needs 3,600 cores, and at most 2,048 could be had.
**The hypervisor took 21 to 23% of the cells' time**, in the control too. So the table says what Ebb does on starved machines, and cannot judge latency.

## The table

A machine here is one of 160 cells, with its hosts and clients. Shares are of those machines' cores, from the phase's start until 90% had finished. Stolen shares compare the last 16 machines with the other 144.

| Phase | Limit, and how it is counted | Half | 90% | Last | User, kernel, disk, stolen, idle, % | Why the last were last |
|---|---|---|---|---|---|---|
| The whole job, to its last record | 62 s, since the load is scheduled | 62.8 s | 63.1 s | 63.6 s | 13, 17, 0, 23, 46 | See the last two rows |
| Start extra work | About 1 s, for the thousand requests that give a cell its p99 | 22 s | 24 s | Never | 12, 18, 0, 25, 46 | A slower machine: 47% stolen, against 21 |
| Drop the replicas after notice | 1.5 ms, one way to the relay | 15 ms | 28 ms | 87 ms | 14, 22, 0, 23, 41 | Waiting for a slower relay: 35% stolen there, against 12 |
| Use them again | 3 ms, one round trip, after the new process is up | 1.17 s | 1.26 s | 2.29 s | 14, 20, 0, 21, 44 | A slower machine: 40%, against 19 |
| Drop them after silence | 3 ms, one missed answer | 85 ms | 139 ms | 226 ms | 15, 20, 0, 24, 41 | A slower machine: 40%, against 22 |
| Use them again | The same 3 ms | 0.78 s | 1.08 s | 1.38 s | 14, 17, 0, 24, 45 | A slower machine: 49%, against 22 |
| Enhance again after the relays die | 6 ms, to connect and ask | 0.72 s | Not in 7.6 s | Not in 7.6 s | 14, 17, 0, 22, 48 | A slower machine, with no plans at all: 49%, against 19 |
| The last reply, after the load | 7 to 21 ms, baseline's own work | 29 ms | 130 ms | 946 ms | 7, 10, 0, 14, 69 | A slower machine: 57%, against 6 |
| The last record, after the load | 7 ms after the outcome: two round trips and a sync | 0.80 s | 1.07 s | 1.65 s | 3, 8, 0, 11, 78 | A slower machine: 35%, against 7 |

- A start ends with the first second that has nine tenths of the cell's enhanced replies of a second from 20 to 26 s. The fleet was still growing after that.
- The time after the relays die is the longest gap between enhanced replies, so it counts gaps that have other causes.
- Clocks were set before the run. Afterwards half were within 3.4 ms and the worst was 22 ms out, which blurs the two drops.

| Single requests, ms | Limit: baseline's work alone | Typical | Slowest 1% | Of the typical one: work, late pick-up, queues and messages and holds |
|---|---|---|---|---|
| Control | 7.2, and 20.6 at p99 | 20.8 | 1,000, the timeout | 8.5, 0.5, 11.8 |
| With extra work | The same | 23.6 | 1,013 | 8.6, 0.7, 14.3 |
| A record | 7 | 305 | 2,864 | It [waits for a renewal](batching-records.md) by design |

The job's real product is value. **Harvest was 0.12, where the limit is 1**: the oracle, with every spare core.

## Computing, sending and waiting

| Machines, under load | User | Kernel | Disk | Stolen | Idle | Time with a thread waiting for a core | Sent by each |
|---|---|---|---|---|---|---|---|
| 160 cells, control | 10% | 14% | 0 | 21% | 55% | 21% | 0.1 MB/s |
| 160 cells | 13% | 17% | 0 | 23% | 46% | 30% | 0.7 MB/s |
| 60 relays | 6% | 20% | 0 | 18% | 57% | 18% | 3.8 MB/s |
| 3 ledger nodes | 16% | 14% | 2% | 12% | 56% | 15% | 8.6 MB/s |
| 3 controllers | 5% | 12% | 0 | 6% | 78% | 11% | 1.3 MB/s |

`perf record -a -g` ran for 5 s on some machines. On four cells, sending and receiving, with the VMs' tunnel, were at most 20 to 24% of the busy samples. On three relays the tunnel alone was 31 to 43%.
Idle cores are waiting for the next request, or for a timed host's sleep to end. Front ends used 146 cores against the control's 118, relays 17.5, the ledger 5.2 and the controllers 0.7.

## The tail is the hypervisor's

Requests are sorted here by what their machine lost in their 2 s.

| Stolen | Share of requests: control, treated | p99, ms: control, treated | Errors: control, treated | Attempted a plan |
|---|---|---|---|---|
| Up to 2% | 20%, 15% | 46.4, 47.2 | 0, 0 | 9.1% |
| To 10% | 25%, 21% | 47.5, 50.4 | 0, 0 | 9.0% |
| To 30% | 26%, 31% | 58.5, 60.9 | 0, 0 | 6.4% |
| To 50% | 15%, 18% | 167, 374 | 0, 137 | 2.5% |
| More | 14%, 15% | 1,042, 1,164 | 110,778, 204,634 | 0.5% |

**More requests failed with extra work: 214,782 of 11.2 million, against 114,830**, late replies included. Almost no plan ran on the machines where they failed. But the treated half used a quarter more CPU,
our VMs probably shared physical hosts, and more was stolen in it. One pair cannot tell that from drift. The lab's verdict on latency and failures is inconclusive.
Every reply that came was exactly baseline or one plan, the cap held, and all 8,040,967 records were read back from all three nodes. Two expectations were missed: 61 attempts came after the notice, and deep attempts rose 1.29 times in the next second.

## What stands in the way

Machines mostly waited, and the last were the slowest ones. No part of Ebb was short of cores, network or disk. In order of size:

1. **The fleet grows together.** Even machines that lost under 2% attempted plans on 9% of requests. In a run of 75 hosts, a cell on such a machine reached 38% in 21 s.
   On every fourth cell, probes (`quiet`) took 28 to 57% of requests in five of the eight 2 s steps from 4 to 20 s, and `low_value` was still falling at 50 s. The likely cause is that [the safe start](safe-start-by-regression.md) judges the whole fleet's latency, which the starved machines kept moving. Judging each cell apart is the change to try.
2. **Starved front ends**, for a third of requests. That is the right answer on these machines.
3. **A returning replica is idle for about a second.** The spread is small, so that is a wait and not a slow machine. How much is the new process's start, and how much its registration and warm-up, was not separated.
4. **Silence is given 50 ms**, so that a slow replica is not taken for a dead one.

Only the whole job's time is within twice its limit. Nothing was changed for speed: this round is for correctness. A next run needs machines that lose little time, or it measures the hypervisor again.

## Method

```sh
wheretime sample --for 4m --link LINK > DIR/usage-N.jsonl &     # bench/wheretime, on each machine
ebb lab run lab/soak/full-size.yaml --hosts 3000 --cells 160 --work timed --whole-cells --pairs 1 --no-more-pairs \
    --out DIR --machines LIST --index N --start TIME --insecure
wheretime tables DIR && ebb lab check DIR                       # with all machines' files in one place
```

Cells and ledger nodes had 8 cores, and relays and controllers 4. Shares come from `/proc/stat` and `/proc/pressure/cpu`, read every 0.1 s.

## Every run

| Run | Result |
|---|---|
| 75 hosts on 12 VMs, with one relay killed, to try the tools | **Failed**: 815 of 279,132 requests timed out, against none. Every error was on one VM, which lost 64 to 70% of its time in the last 14 s, and attempted nothing in the last 11. |
| Full size | It never began: we gave a start that had passed. |
| Full size | Above. The checker first refused it, because [one process's clock lagged by 7.7 ms](bugs/bug-stalled-start-skews-the-clock.md). We added that to the process's 24,949 rows and checked again. The tables are from before that. |
