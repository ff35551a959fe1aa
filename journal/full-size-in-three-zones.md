# The main job at full size, in three zones

## The question

With the trial in place of the guards, and the new admission, what does the main job harvest on 3,000 hosts that Ebb sorts into cells by itself, and do latency and failures hold when extra work is switched on and off each second?
[The last run](where-the-time-goes.md) harvested 0.12 with cells that the lab named, and could not be judged.

One machine cannot say. It fits about 75 timed hosts, which make one formed cell. It has no relay that several large cells share, no leader with 13,000 peers that really work, and no machines that lose time unevenly.
The smallest fleet that answers it has a machine of 8 cores for each 19 hosts and their clients, [as before](cores-for-a-timed-cell.md). A tenth of that runs first, to try the tools.

## The answer

**Harvest was 0.05, against a target of 0.30 and the last run's 0.12.** Four starved machines of 159 timed requests out, and the leader rested the whole fleet for it. Latency is still not settled. A model ran this, at 2575555c, on 225 shared VMs with 1,548 cores, about 2 ms apart.

**The hosts were timed: they slept for their work.** Each of the lab's 159 cells had a machine, so baseline crossed no network. Ebb was not told of them, and its own cells drew on a whole zone's machines. The hypervisor took 7 to 8% of their time, and up to 67% of the worst one's.

| | Last run | This run | Target |
|---|---|---|---|
| Harvest | 0.12 | **0.05** | 0.30, or 0.45 where under 10% is stolen |
| Interleaved latency: the three gates | Not run | 1.05 [0.99, 1.19], 1.06 [0.96, 1.24] and 1.04: **two unsettled** | They hold |
| Failures, ordinary pair: with extra work; without | 214,782; 114,830 | **13,390; 710** | No more |
| Failures, interleaved: on; off | Not run | 33,510; 33,211, which is within chance | No more |
| Start, for half of the machines | 22 s | 7 s, but to the low rate of 20 to 26 s. Attempts grew until 14 s. | 8 s |
| Replicas in use again, at the median | 0.8 to 1.2 s | 0.55 to 0.57 s, with the new process's start | 0.2 s after they listen |
| Enhancing again after relays die, for 90% | Not in 7.6 s | 0.33 s | 0.5 s |
| Cores that Ebb's servers used | 23 | 30, on 276 that were reserved | 60 reserved |

Each half had 11.2 million requests. Every reply was exactly baseline or one plan, the cap held, and all 32.7 million records of the two pairs were read back from all three nodes. 244 attempts came after the replicas' notice, where none should.

## Where the time goes

A machine is one of the 159. Shares are of their cores, from the phase's start until 90% had finished. The last column compares the last 15 machines with the other 144.

| Phase | Limit, and how it is counted | Half | 90% | Last | User, kernel, disk, stolen, idle, % | Why the last were last |
|---|---|---|---|---|---|---|
| The whole job, to its last record | 62 s, since the load is scheduled | 62.9 s | 63.1 s | 63.2 s | 16, 21, 0, 8, 54 | See the last two rows |
| Start extra work | About 1 s, for a cell's first p99 | 7 s | 9 s | Never | 17, 27, 0, 10, 46 | A slower machine: 13% stolen, against 8 |
| Drop the replicas after notice | 1 ms, one way to the relay | 7 ms | 13 ms | 31 ms | 19, 26, 0, 9, 46 | The same: 29%, against 7 |
| Use them again | 2 ms after the new process is up | 0.57 s | 0.76 s | 0.95 s | 19, 26, 0, 8, 48 | The same: 19%, against 7 |
| Drop them after silence | 2 ms, one missed answer | 84 ms | 107 ms | 127 ms | 17, 22, 0, 9, 53 | The same: 15%, against 8 |
| Use them again | The same 2 ms | 0.55 s | 0.83 s | 1.06 s | 18, 21, 0, 7, 53 | Not clear: 10%, against 7 |
| Enhance again after the relays die | 4 ms, to connect and ask | 0.21 s | 0.33 s | 4.7 s | 16, 18, 0, 8, 58 | A slower machine: 29%, against 5 |
| The last reply, after the load | 7 to 21 ms, baseline's own work | 27 ms | 38 ms | 90 ms | 9, 11, 0, 4, 76 | The same: 10%, against 3 |
| The last record, after the load | 5 ms: two round trips and a sync | 0.91 s | 1.11 s | 1.25 s | 3, 7, 0, 2, 87 | Waiting for a renewal, by design |

| Single requests, ms | Limit: baseline's work alone | Typical | Slowest 1% | Of the typical one: work, late pick-up, the rest |
|---|---|---|---|---|
| Control | 7.2, and 20.6 at p99 | 18.0 | 107 | 8.2, 0.3, 9.5 |
| With extra work | The same | 20.4 | 177 | 8.4, 0.5, 11.5 |
| A record | 5 | 258 | 610 | |

| Machines, under load | User | Kernel | Disk | Stolen | Idle | Time with a thread waiting for a core | Sent by each |
|---|---|---|---|---|---|---|---|
| 159 cells, control | 12% | 14% | 0 | 7% | 67% | 14% | 0.1 MB/s |
| 159 cells | 16% | 21% | 0 | 8% | 54% | 28% | 0.9 MB/s |
| 60 relays | 8% | 25% | 0 | 6% | 61% | 22% | 3.1 MB/s |
| 3 ledger nodes | 21% | 16% | 2% | 1% | 60% | 15% | 11.3 MB/s |
| 3 controllers | 7% | 14% | 0 | 2% | 78% | 13% | 1.5 MB/s |

Kernel time includes the VMs' tunnels. Idle cores wait for the next request, or for a timed host's sleep to end. The busiest relay used 0.9 cores from 8 to 20 s, and the idlest 0.2.

| Stolen from its machine in its 2 s | Share of requests: control, treated | p99, ms: control, treated | Errors: control, treated | Attempted a plan |
|---|---|---|---|---|
| Up to 2% | 47%, 41% | 47.3, 50.5 | 0, 0 | 4.8% |
| To 10% | 33%, 31% | 48.5, 53.7 | 0, 0 | 5.2% |
| To 30% | 14%, 21% | 60.8, 90.2 | 0, 0 | 5.9% |
| To 50% | 4%, 7% | 260, 694 | 0, 2,918 | 5.2% |
| More | 2%, 1% | 873, 1,483 | 664, 9,734 | 2.3% |

## What stands in the way

1. **One starved machine rests the whole fleet.** From 14 to 26 s one machine, which lost a third of its time, failed 8,624 requests. Only 19 of them had attempted a plan.
   Its 63 clients are spread over its zone's cells, so the failures were not one cell's. The leader saw 0.7% of baselines fail, and paused every plan at 20.5 s. The failures went on for 4 s with almost no extra work anywhere, and ended during a second pause, as the replicas were reclaimed. The leader seems to have taken that for proof.
   Attempts fell from 16% to about 2%, and had reached 4% when the run ended. The report calls this `low_value`, since the cut is a toll.
   These are the probes that [the trial did not replace](what-the-trial-replaced.md). They judge by before and after, and know no unit smaller than a cell. **Failures that a few clients have should cut only those clients**, and a wider cut should need most clients to show them.
2. **Before that cut, only 7 to 10% of replies were enhanced**, and about 40% of attempts were late. Dispatchers dropped a gate 8,106 times from 10 to 20 s, with no fault scheduled, probably for pauses of over 50 ms. A formed cell's plan meets several machines, and so their worst pause.
3. **Ebb added 100 cores to deliver 22**: 40 on hosts, 32 on front ends and 28 on servers. With 2% of requests attempting, that is mostly standing cost, such as records, lanes and news of gates. It was not split further.
   The cells' machines were 38% busy against the control's 26%, and lost more time. An interleaved pair has that cost in both kinds of second, so it **cannot clear Ebb of the ordinary pair's extra failures**, or of its p99 of 1.65 times the control's.

Formed cells, the trial, the admission and the machines all changed since the last run, so this pair cannot say which made harvest worse. No code was changed for these findings.

The simulator does not show this yet. In `ebb lab sim practice/stolen-fleet --round-trip 3ms --seed 9301`, one pair harvested 0.39 with `--form-cells`, and 0.36 without, where it also broke a window with 1.2% over. No request timed out there. A scenario needs one machine that fails its own requests for ten seconds.

## Method

```sh
wheretime sample --for 10m --link LINK > DIR/usage-N.jsonl &     # bench/wheretime, on each machine
ebb lab run lab/soak/full-size.yaml --hosts 3000 --cells 159 --shards 3 --work timed --whole-cells --form-cells \
    --pairs 1 --no-more-pairs --seed 9201 --out DIR --machines LIST --index N --start TIME --insecure
wheretime tables DIR && ebb lab check DIR                        # with all machines' files in one place
```

The interleaved pair adds `--interleave`, with seed 9202. The scenario gained three zones for this run. Cells and ledger nodes had 8 cores, and the 60 relays and 3 controllers 4. Clocks were set once, before the first pair.
Figures by second and by machine are from `requests.csv.gz`, `guards.csv.gz` and `gates.csv.gz`. The machines were held for 12 minutes, or about 310 core-hours.

## Every run

| Run | Result |
|---|---|
| 300 hosts in 15 cells on 27 VMs, with 2 of 6 relays killed; 16d9b60c, seed 9101 | Harvest 0.26: 0.13, 0.21 and 0.44 by zone. 13% was stolen. No request failed. p99 was 1.9 times the control's, and unsettled. The first zone's plans were rested for 20 s. |
| Full size, ordinary | Above |
| Full size, interleaved | Above. In its on seconds 13% of requests attempted a plan, and the leader made no cut, though 6 cells rested plans for failures. Nine tenths of those failures were on one machine, which lost 54 to 67% of its time. |
