# What a full site queues, and what made sites look full

The rule is still that [a plan which would finish is not refused while a host is idle](waiting-and-idle-hosts.md). This entry has what was found to break it, and the race of designs that waste less. Everything is simulated, with the measured costs, unless it says otherwise.

`bench/patches/admission-switches.patch` restores the switches and `cmd/sweep`, on the commit "Add SplitStage, and have Lanternfeed call each shard once". A race is `EBB_KNOBS=fixval=0.85,SWITCHES sweep FLEET 1`: one pair with no events, no safe start and a fixed weight for hints. Chance moves it by about 0.004.
The fleets are `qs25` (`steady`), `qs100` (100 hosts, formed cells), `qsix` (`many-cores`), `qzone` (`big-zone`), `qstore` (`wide-store`, 100 hosts) and `qday` (`full-size-day`, 201 hosts). Wide hosts keep no core free. Rows marked \* were temporary edits of later commits.

## What broke the rule

| Cause | Fix | Fleet | Before | After |
|---|---|---|---|---|
| A pool was "full" by the cost of the jobs that it was sent, copies included. Serving hosts that were a third idle refused a fifth of deep plans. | Count a step once | `qday` | 0.616 | 0.648 |
| The same count missed other cells' work on a shared gate | **Go by the idle cores that gates report**, in place of the count\* | `qday`, split by stage | 0.670, with the first fix | 0.655 |
| A plan that had its place at a store could still be refused at its first stage, and then had no second choice | **It counts as begun**\* | `qday` | 0.655 | 0.671 |
| Each of eight shards had its own quiet periods, and any of them stopped all deep plans | **A spell with no job counts as a quiet period**, so shards fall into step | `qzone` | 0.767 | 0.820 |
| | Fewer periods on gates with many calls, which starves the guard on garbage | `qzone` | 0.766 | 0.825 |
| A split stage never moved to its other pool's idle replicas | **All its parts move** | No scenario has it | | |

**Most of `idle_while_refusing` is the price, and is not worth removing.** In `qs25` it is 18%, of which 16 points are `low_value`. Counting no idle time twice, it is 5%, and all idle replicas together are worth 0.023.

| Replicas overbooked by | `qs25`: harvest, median, `idle_while_refusing` | `qsix` | `qs100` |
|---|---|---|---|
| 15%, as shipped | 0.652, 1.180, 17% | 0.511, 1.188, 36% | 0.704, 1.156, 2% |
| 30%\* | 0.658, 1.199, 15% | 0.512, 1.200, 34% | |
| 40% | 0.652, 1.209, 14% | 0.515, 1.209, 32% | 0.701, 1.184, 1% |
| 150%, with cheap plans taking only a host that is idle at once | 0.635, 1.188, 16% | 0.507, 1.222, 30% | 0.655, 1.151, 5% |

A cheap plan keeps its replica for longer than the gap before a dear one arrives. So the price is the rule's own exception: more valuable work is about to need the host. 30% gains 0.006 for 1.5% on the median, and was left out.

## A full shard

A shard booked any plan with three chances in ten, so its queue stood at the length at which plans just fail. In `qs100`, 26% of admitted deep plans were dropped there, after 40% of their shard work. A stricter bar helped full shards and hurt idle ones.

| Harvest, median | `qs25` | `qs100` | `qzone` |
|---|---|---|---|
| As before | 0.650, 1.183 | 0.704, 1.156 | 0.820, 1.080 |
| A bar of 0.75 | 0.615, 1.128 | 0.715, 1.115 | |
| With the next row's patience: a bar that rises to 0.8 as the shard fills | 0.650, 1.169 | 0.712, 1.090 | 0.822, 1.064 |
| **Book only what keeps a full shard busy, and shrink a full pool's patience with the root of its cores**\* | 0.651, 1.181 | 0.711, 1.094 | 0.819, 1.027 |

That gains median, and little harvest. It also keeps the list of bookings short, and the search for hopeless ones now looks at the latest 16.

## Wasting less

| Design, alone | Result | Shipped |
|---|---|---|
| Split by stage, with one call for each shard | `qzone` 0.701 to 0.766, which includes the core that is no longer kept free. Shards' calls fall from 0.074 to 0.017, and it simulates twice as fast. | `ebb.SplitStage` |
| The same round a store's reads | `qday` 0.616 to 0.645; `qstore` 0.470 to 0.476 | Yes |
| More parts, each with its own reads | `qday` 0.648; `qstore` 0.441 | No |
| Smaller parts on replicas, at any size | `qs100` 0.692; `qzone` +0.010 | No |
| The same, but not under 6 ms\* | `qzone` 0.819 to 0.831 | Yes |
| Serve a whole deep plan whose baseline passes the cutoff | `qs100` +0.011, `qs25` +0.006, `qsix` −0.003 | No |
| A stated room of 64 held replies | `qs100` +0.023, `qs25` +0.018; in whole runs of `churn` and `big-zone`\*, 0.001 and 0.004 | It is the service's to state |
| Cells of 150 gates\* | `steady` at 300 hosts: 0.730 to 0.739, and the median from 1.096 to 1.076 | No: relays' load was not measured |

Serving a plan past the cutoff needs a context that outlives its own deadline. With an ended one, a plan may return part of its work as if it were all. Such a context would cost every plan a goroutine for each child context, and would add the merge to the slowest requests.
The peers in `bench/peers` do not split by stage, which favours Ebb in scenarios that fan out or read a store.

### A store's window

One slow read took a fifth off the window, however large. So the more plans a cell had, the emptier its store had to be. Broken runs are from `go run -C bench ./stores/model -size 200 -seed 401 -n 15 shipped`.

| A slow read takes off | `qstore` | Broken of 360 |
|---|---|---|
| A fifth | 0.473 | 14 |
| At most a fifth of a turn | 0.531 | 22 |
| At most a quarter of a turn | 0.500 | 15 |
| **At most a fifth of a turn if the turn before was quick, and otherwise a fifth**\* | 0.505 | 14 |

The second and third also slowed the retreat from a store whose reads are all slow, which two tests caught. It has not run on a real store.

## What failed

- **I expected copies to be the shards' waste.** It was plans that were dropped half done. Letting a paused job stay, withdrawing a copy when its first runs again, and cancelling the slower of two each moved `qs100` by under 0.006, and `qday` not at all.
- Putting plans that have had some of their shard's time first, and dropping untouched ones sooner: under 0.004.
- **Dropping at one chance in four, and counting on only 85% of a shard.** It looked free on three fleets, and took 3% off `steady`'s median. It then cost 0.017 in `deep-rich` and 0.02 in `bottleneck-shift`, where shards idle, and was taken out.
- A shorter wait for cheap plans in a full pool cost 0.007 in `qs25`.
- **No constant of admission lifts `qsix`** by over 0.005, of about twenty tried. With a quarter of the waits for the kernel's tick, it gets 0.59 to 0.60 at a median of 1.23, and 0.58 at 1.20.

## Whole runs

These are single pairs from seeds 7301 to 7303, before the trial replaced the older guards. Other changes of the time are in them too, such as the core that wide hosts no longer keep free.

| Harvest, median | Before | After | With `--costs 0.5` |
|---|---|---|---|
| `practice/big-zone` | 0.684 to 0.701, 1.09 | 0.805 to 0.819, 1.02 | 0.834 and 0.837, 1.02 |
| `steady --hosts 300 --form-cells` | 0.711 to 0.725, 1.18 | 0.730 to 0.734, 1.10 | 0.721, 1.09 (one seed) |
| `practice/churn` | 0.678 to 0.688, 1.16 | 0.681 to 0.684, 1.09 | 0.680, 1.09 (one seed) |
| `full-size-day --hosts 300`, one seed, latency inconclusive in both | 0.523, 1.13 | 0.592, 1.13 | |
| `mass-reclaim` | 0.565 to 0.574 | 0.561 to 0.574 | |
| `steady`, the mean of nine seeds | 0.643 | 0.643 | |

With an early build of the trial, the first three were 0.808, 0.719 and 0.677, and `full-size-day` was 0.502.

### On real processes

A load generator sent 1,500 requests a second, with plans of 7.5 ms, to 16 slots. **The VM lost 8 to 13% of its time to the hypervisor**, and runs that were side by side dipped together, so these settle no target.

| Enhanced, from 25 to 50 s | Before this entry's changes | With them and the trial: two runs | Their best 5 s | Target |
|---|---|---|---|---|
| Bursts of 10 ms in each 100 | 72% | 45%, 54% | 78% | 70% |
| 98% cache hits | 87% | 47%; 70% with a stated room | 64%; 97% | 90% |
| A tenfold step, over its 15 s | 1,261/s | 1,384/s, 1,906/s | 1,997/s | 1,900/s |

After an overload at 24,000 requests a second, a relay was back at 6,000 plans a second in 3 s, where it had taken 13. The aim was 1 s, and what took the rest was not traced. With the trial, the plan was cut during that overload and still rested 12 s after it.

## What stands in the way

On 300 one-core hosts the losses are the machine (0.038), calls (0.044), idle shards (0.040), the choice of plans (0.056), shards' work on plans that are dropped (0.024), and late or refused plans (0.036). The last two fall only as idle shards rise.
Moving only the rest of an interrupted job was worth 0.025 in a prototype, and is not built.
