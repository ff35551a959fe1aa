# What random fault schedules found

All eleven scenarios passed in the simulator on its first run. Overlapping random faults (`ebb lab sim steady --random-faults N --pairs 1`, seeds from 1001) did not: about one schedule in a hundred failed.
Each failure was traced to its cause, and no seed was dropped.

## In Ebb

| Seeds | Symptom | Cause | Fix |
|---|---|---|---|
| 1055 | Baseline's p99 at 3.3 times the control's | A frozen relay kept a restarted host's old id listed beside its new one. Lanes were kept by address, so each id displaced the other's: 8,500 dials a second at one host. | Lanes are kept by id. |
| 1398, 1435 | The latency gate broke in the first 9 s, whatever the faults | One burst filled the only long window, and the cutoff rose to 75 or 80 ms over a p99 of 55. | The first estimates stay a bound. |
| 1711 | The same at 11 s | That bound ended after 9 s, in a hot spell that had filled every window. The cutoff jumped from 42 to 77 ms as the spell ended. | The bound is let up over a minute. |
| 1365 | Baseline's p99 over the limit for 1.20% of the surviving clients' requests | A third of the clients were killed, so p99 fell. Every relay died a second later, and the survivors kept the old cutoff for 3 s. | A client that has missed a renewal takes a quarter off its cutoff. |

Holding the bound until several long windows had passed was tried first. At 20 requests a second that takes minutes, and left the cutoff at 0.72 of the p99.
The limit behind 1711 remains: if Ebb has seen only overload for a minute, the cutoff took 2.5 s to follow the fall when it ended.

## In the check

**Decay under overlapping outages** (1197). Clients were cut off, the controllers hung during the cut, and the cut healed. The relay then handed over the rest of its lease, and work began 3.9 s after the hang but 5.3 s after the cut.
The checker had joined the two outages into one. It was changed to give each its own 5 s. Seed 1617 is a relative: a one-way cut delivers held grants just after every relay has frozen.

**A killed front end** (5 of the first 96). The treated run failed 1 to 3 more requests than the control's thousands: the replies that were being held for extra work at that moment. No design that holds replies avoids this.
The simulator was made to resend such requests in both runs, as a load balancer would, so that the rest of the schedule can be judged. That hides the loss, which is a real limit of the promise of no failures.

Both changes were [later replaced](reviewing-the-lab.md) by stricter ones.

## In the simulator

Calls that a host had not yet read when it died were never reset (1135). A process that restarted during a stall was not frozen, so leases were rightly renewed in what the checker took for an outage (1604, 1684, 1933).

## With dispatchers' faults

`ebb lab sim steady --random-faults 1000 --seed 930000 --pairs 1 --out DIR` took about 20 minutes on 16 cores of an AMD EPYC VM that had much other work. These figures are from commit df46782.

| Figure | Result |
|---|---|
| Schedules that kept every promise | 996 of 1,000. In 36 of them killed clients had more requests in hand than in the controls: 74 in all. |
| Latency broken | 3 (930494, 930606, 930909). Each kills 30% of the clients while their dispatcher is slow or paused; the last two fail without that too. In the worst window, 4 to 7% of the others' baseline replies were over the limit, where 1% may be. |
| Decay broken | 1 (930856). A client's cut heals 3.8 s after the relays lost the controllers, and it used the rest of a relay's lease. |
| Schedules that needed more than one pair | 23 |
| Worst window's p99, over the control's | 1.097 |
| Slowest decay, of the 303 other schedules that measured one | 4.31 s |
| Highest use of the cap | 0.49, so these schedules do not test the cap |

48f09a0 gave a returning client no lease from before its return. [The cutoff's entry](falling-tail.md) has what was done about the other three.

## With faults of dispatchers

| Seeds | Failed | Cause, and what was done |
|---|---|---|
| 930000 to 930999 | 4 | One client was given the rest of a relay's lease after its cut healed. In three, a slow dispatcher put every reply at the cutoff just as load fell. Trimming the cutoff after late plans mended two. |
| The same, again | 1 | Each client's first late plan was still held to the cutoff. The last fifth of the wait now needs the dispatcher's word. That cost about 0.005 of harvest, which is within the noise. |
| 1770000 to 1770999 | 1 | The checker was wrong: it blamed a drained client for work that its stand-in asked for. |
| 2880000 to 2880999 | 0 | |

## After the guards for starved and squeezed hosts

The same 2,000 schedules (`--random-faults 2000 --seed 8000000 --pairs 1`) kept every promise at 7e15942. They did again after later fixes: the first 1,000 at 42a7fa2, the next 500 at 456e11f, and the last 500 at 41e8f0c.
So did all 48 files of `scenarios` and `bench/scenarios`, and the seeds 5169, 930494, 930606, 930856 and 930909, at 7e15942, 42a7fa2 and 41e8f0c.
The simulator models neither guard, nor stolen time, so this shows nothing about them.

## With everyday troubles and a cutoff for each cell

Each row is `ebb lab sim SCENARIO --random-faults N --seed SEED --pairs 1`, on seeds that [the fix](a-cutoff-for-each-cell.md) had not seen.
This sweep, and the runs for that fix, used [a looser gate 2](latency-of-a-zone-that-dies.md#a-change-to-gate-2-that-was-not-made) that was not kept. More schedules may fail the real one where a front end is killed.

| Scenario | Seed | Kept every promise | Failed in a zone's crash | Failed otherwise |
|---|---|---|---|---|
| `steady --hosts 12` | 12200000 | 599 of 600 | | 12200376, by one reply of 20 at the run's very end |
| `deep-rich --hosts 12` | 12220000 | 400 of 400 | | |
| `off-peak --hosts 12` | 12230000 | 400 of 400 | | |
| `tight-cap --hosts 12` | 12240000 | 200 of 200 | | |
| `no-hints --hosts 12` | 12250000 | 200 of 200 | | |
| `lopsided-replicas --hosts 75` | 12260000 | 16 of 16 | | |
| `ordinary-day --hosts 19 --shards 1` | 12210000 | 192 of 200 | 5 | 12210024, 12210138 and 12210151, in a calmer zone, by 1.8 to 2.8% |

The four in the last column are kept in `bench/scenarios`. Their causes have not been traced.

## With the strict checker

These are new seeds, at 9a7a0df, after the fixes for [takeovers](a-cutoff-for-each-cell.md#after-a-takeover) and [falls in load](a-window-that-spans-a-fall.md). The four schedules above now pass.
Of 2,000, 1,986 kept every promise. The other 14 broke only latency, with 1.03 to 1.33% of a window over the limit. None of them is fixed.

| Scenario | Seed | Kept every promise | Failed in a zone's crash | Failed otherwise |
|---|---|---|---|---|
| `steady --hosts 12` | 14000000 | 600 of 600 | | |
| `ordinary-day --hosts 19 --shards 1` | 14010000 | 189 of 200 | 11 | |
| `deep-rich --hosts 12` | 14020000 | 400 of 400 | | |
| `off-peak --hosts 12` | 14030000 | 400 of 400 | | |
| `tight-cap --hosts 12` | 14040000 | 200 of 200 | | |
| `no-hints --hosts 12` | 14050000 | 183 of 184 | | 14050071 |
| `lopsided-replicas --hosts 75` | 14060000 | 14 of 16 | 2 | |
| An earlier trial of the second row, with the same fixes | 13000000 | 137 of 150 | 12 | 13000056 |

A failure counts as [a zone's crash](latency-of-a-zone-that-dies.md) if its worst window holds that instant. Those are kept in `bench/scenarios/zone-crashes`, and the other two in `bench/scenarios`. Each replays with its row's options.
Each of the two fails by one reply in nine pairs:

- In 14050071, the second after an event is cut to under a tenth by the run's end. None of its 6 slow requests, of 585, attempted a plan. The control has 5.
- In 13000056, the window is in the safe start, and 33 of 3,299 baseline replies are slow, where the control has about 22. Only three had attempted a plan. The cause was not traced.
