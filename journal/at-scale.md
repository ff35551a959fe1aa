# Running on many machines

[Sizing](../docs/sizing.md) has the figures for 0.4. For earlier versions, this is how the runs were laid out, and what they did and did not explain: first with the dispatcher, and then with the tickets before it.

## 150 hosts, with the packets' cores left free

Once [the kernel's own threads](the-kernels-own-threads.md) were dealt with, five hosts fitted on each 8-core VM. That made the network 50 machines, and we saw no stall every 2 s. These are all the runs, in order. Harvest is with the latency gate ignored.

| Run | Commit | Result |
|---|---|---|
| `steady --duration 36`, one pair | Just before 3b3d039 | Within chance; p99 1.05, harvest 0.64 |
| `mass-stall --null`, one pair | The same | p99 1.15, worst window 1.27. Two starved machines were replaced. |
| `mass-reclaim` | 3b3d039 | Pass; 0.53 |
| `bottleneck-shift` | 3b3d039 | **Broken**; p99 1.09, harvest 0.43 |
| `mass-stall` | 3b3d039 | **Broken**; p99 1.08, worst window 1.66, harvest 0.50. Two client machines were then replaced. |
| `bottleneck-shift` | 20574c2 | The provider took three VMs away in the second pair. In the first, no client VM's p99 was over 1.04 times its control's. |
| `bottleneck-shift` | 20574c2 | It took another in the second pair. The first, checked without that VM's files, is **broken**: 1.11, harvest 0.38. Over three pairs the five whole cells had 0.99, and 1.63 from 25 to 30 s. |
| `synchronized-raise` | 20574c2 | **Decay broken**, by the lab's own fault: see below. p99 0.93, worst window 1.04. |
| `mass-stall` | 20574c2 | Latency holds; 0.55. Inconclusive, since a control timed out on a VM that lost 21% of its time. We also disturbed that control's last 20 s, by copying files and starting the next run too soon. |
| `synchronized-raise --duration 90`, one pair | 19923f2 | A first start met busy ports. Decay holds, at 0.21 s. Latency is **broken** from 82 to 87 s; harvest 0.52. |

### One starved VM breaks a window

In each broken half of `bottleneck-shift`, nearly all the slow requests were of one cell, and mostly had attempted nothing. That cell's client VM lost 8.4, 7.2 and 3.8% of its time, against 0.8, 0.2 and 0.5% in the controls.
In `mass-stall`, one host VM lost 9.9% against none. Over those three runs of three pairs, host VMs lost 1.1% with extra work and 0.6% without. The fleet's mean is far under anything that the limiter acts on.

So 20574c2 has each gate answer for its own machine: its share falls from all at a loss of 2% to an eighth at 4%. That can also relieve a front end on the same physical host.
Afterwards, `mass-stall`'s worst window was 1.09 where it had been 1.66, but its controls were noisier too. **It did not save `bottleneck-shift`**, where a client VM again lost 9%.
Client VMs spin either way, so their loss is probably drawn by our other VMs on the same hosts, or by strangers. We cannot see which. Replicas do not hold back, since they would then harvest nothing on most cheap VMs.

### A cut that cut nothing

Attempts went on unchanged through the partition, at every client. Peers dial a relay by its resolved address, and the lab's rule knew only its name. On one machine the two are the same. 19923f2 adds the addresses to the rule.

With the cut working, 328 requests were slow in the second from 86 s, against 84 in the control. Both halves reconnect 2,500 clients then, but only the treated one also sends 8 s of records and reopens its dispatchers. That is a guess, from one pair.

### Full size again

At 08067bd, with 25 hosts on 3 cores of each VM and 36 relays, p99 was 1.48 times the control's, harvest 0.14, and the slowest 1% of replicas were dropped 66 ms after a notice and 117 ms after silence.
With 19 hosts on each VM, nothing pinned and 60 relays, those are 1.10, 0.28, 22 and 108. The changes went in together. At 150 hosts, that older build had harvested 0.34 in `bottleneck-shift` and 0.36 in `mass-reclaim`, with latency inconclusive.

## The dispatcher's first runs, at 08067bd

### A stall every 2 s

To save time, four experiments shared one network of 249 VMs. That was a mistake. On the rigs of 2-core machines, mean latency nearly doubled for 0.1 to 0.3 s in every 2 s, in controls too.
It came at the same instant of the wall clock in two rigs that shared no machine, whenever their runs began, so it is not Ebb's or the lab's. The likeliest cause is the tunnels checking every peer. In a network of 28 it was gone, and p99 was about 68 ms where it had been 92.

The interleaved run of `steady` was to follow on the same machines. A period of 2 s falls in the same slices throughout a half, so that run was called off before it began.
It ran on 27 new machines in a network of their own. So it cannot be the ordinary run's companion, and that run's failure stands. Of the other conditions, two were met, and "it does not repeat" was waived because the null run repeats too.
The null run also timed out 8 requests on one serving host, whose core was full for 4 s. That machine was not replaced, because the ordinary run had begun by then. It timed out none.

Machines were chosen beforehand by the stalls that each showed in 5 s of spinning: the best 25 of 189 for `steady`, and the last 8 unused.

### Each host on its own machine

`steady` with `--split 1,1,20,5` and three pairs. The last two sets are of 2145e9a, in networks of 27 and 34, with the null run first and the interleaved run last.

| Set | Null run | Ordinary run: latency, p99 ratio, harvest | Interleaved | Put down to the machine |
|---|---|---|---|---|
| 08067bd, above | 8 timeouts | broken, 1.04, 0.571 | 0.964, on other machines | No |
| First | 558 timeouts, behind one shard's host | broken (1.56% from 53 to 58 s), 1.00, 0.627 | 0.975, with 9 timeouts on two serving hosts | No: timeouts make the interleaved run inconclusive |
| With those three machines replaced | No timeouts | inconclusive (33% void), 0.87, 0.588 | 0.985 | Yes |

We should have replaced the shard's machine as soon as the null run timed out. In the last set the controls were the noisier halves, so its p99 ratio flatters Ebb. Its pairs gave 0.584, 0.620 and 0.559.

### Timed hosts need room

Each row is `lab/soak/full-size.yaml` with one relay killed, on 8-core VMs. Unless it says otherwise, it is one pair of the first 26 s. Harvest is with the latency gate ignored.

| Layout | Hosts on a machine | p99 ratio | p50 ratio, nothing attempted | Harvest | Latency |
|---|---|---|---|---|---|
| `--hosts 100 --whole-cells`, all 62 s | 25, on 3 cores, beside their clients | 1.50 | 1.19 | 0.08 | broken |
| `--hosts 25 --whole-cells`, moved to other cores in four ways | 25, on 4 to 7 cores | 1.22 to 1.33 | 1.24 to 1.26 | 0.26 to 0.33 | inconclusive |
| `--hosts 75 --cells 4 --whole-cells` | 19, on 3 cores | 1.21 | 1.20 | 0.36 | broken |
| The same on 4 cores, kept awake | 19 | 1.20 | 1.19 | 0.26 | inconclusive |
| `--hosts 50 --cells 4 --whole-cells` | 12 or 13, on 4 cores | 1.10 | 1.10 | 0.45 | broken |
| `--hosts 50 --split 1,1,2,1` | 20, with no clients | 1.18 | 1.28 | 0.38 | inconclusive |
| `--hosts 25 --split 2,1,1,1` | 20, with no clients | 1.19 | 1.27 | 0.52 | broken |
| `--hosts 25 --split 1,1,2,1` | 10, with no clients | 1.03 | 1.00 | 0.45 | inconclusive |
| The same, two pairs of all 62 s | 10 | 1.06 | 1.07 | 0.47 | inconclusive |

One more, `--hosts 25 --whole-cells`, was stopped in its first pair, when attempts had fallen to 2% as in the first row. In the last row, deep attempts rose 1.29 times after the notice, and calls to reserved hosts 0.92 and 1.41 times.

We guessed that the hosts had too few cores, but giving them seven changed nothing. The harm follows the number of hosts on a VM, and we found what they share only [later](the-kernels-own-threads.md). Ebb sees it and cuts extra work, as it should.
At 10 hosts a VM, 3,000 take about 3,700 cores with their clients and relays, and we could have 2,048. So the choice was under half the size, or the full size on a layout known to break the latency promise. We ran the full size.

There, 91 of 565 replicas were dropped late after their notice, and 39 of 585 after their silence. Two of the 36 relays had a third of each, so slow machines are part of it; the rest is unexplained.

### The hot shard again

`bottleneck-shift` at 150 hosts, each on a machine of its own, timed out nothing in three pairs. While the shard was hot, its six hosts used 86 to 93% of their cores in both halves, and extra work had at most 0.4% of one and under 0.05% of the rest.
The cores had 1.5 to 11% idle. The longest queues, of 205 and 155 goroutines against about 100, were on cores with under 3% idle, from which the hypervisor took 1.2 to 1.7%. A control's worst was 139, on such a core too.

That fits [the earlier guess](#the-failure-in-bottleneck-shift): this scenario leaves a few percent of a core, and whatever takes it makes a queue. [Moving the hot host to another core](the-kernels-own-threads.md#2-a-worker-takes-a-hot-hosts-last-few-percent) later proved it.
The treated half's p99 was the worse in two of the three pairs, by up to 290 ms against 110 in a 5 s bin, so the neighbours' extra work may still take some of that margin.

## With tickets

### The problem

The first run across machines, at only 25 hosts, had a p99 of 1.18 times the control's, where one machine gives about 1.01. Requests that attempted nothing were slower too.
The VMs are joined by tunnels that run on their own cores, at about 30 µs a packet, and other tenants take up to 20% of some of them.

| Guess | Test | Requests that attempted nothing, p50 over the control's |
|---|---|---|
| Distance itself | 3 ms of delay in the simulator; the same on one machine, 7 timed hosts | 1.01; 0.98. Harvest fell to 0.30 and 0.32, but latency held. |
| The clients' machine is out of packets | 25 hosts, 1,500 requests/s on one machine; 100 timed hosts, 3,000 on each | 1.17; 1.60 |
| | 200 hosts, 2,400 requests/s on each; 1,000 on each | 1.49; 1.30 |
| | 25 hosts, 500 on each, twice | 1.21 and 1.05 |
| The network slows under extra work | A UDP probe beside the last of those | Its median was 2.3 to 3.2 ms with extra work, and 3.0 to 3.5 without |
| It is all the tunnels | Each cell on one machine, so that no call crosses one | 1.20 at 100 timed hosts, 1.33 at 625 and 1.29 at 2,500 |
| Timed hosts have too few real cores | 25 hosts on 3 cores; on 4; hosts and clients free on 7. Three machines each. | 1.10 to 1.36; 1.20 to 1.30; 1.17 to 1.70 |

We first blamed the tunnel alone, from one run. That was too quick: the control's own p50 moved between 32 and 38 ms from run to run, and the same slowing appears with no tunnel.
What all the slow runs share is that extra work doubles the use of something that no gate owns: a client's core goes from 0.28 to 0.51 busy, its machine sends two to three times the packets,
and timed hosts share real cores. With 15 timed hosts on a machine, and not 25, the figure was 1.03. Which of those matters most was not separated.

The lesson for the design stands either way. The harm test compares a gate with its own quiet spells, so it cannot see harm that is done elsewhere, and the cutoff then follows the inflated p99 upwards.
That led to [quiet spells for the whole fleet](quiet-periods.md).

### The layout

| Option | For 3,000 hosts | |
|---|---|---|
| Tiers on separate machines, as at 200 hosts | About 180 machines for the clients alone, at 1,000 requests/s each | Not run |
| **A cell on each machine** | 120 machines, and about 25 for the control plane | Run at 2,500 hosts |

The second keeps what is new at that size, which is one control plane and one ledger under every client. It gives up real distance between clients and hosts.
The default layout counts only CPU, so `--split` was added to give clients more machines.

### The failure in `bottleneck-shift`

At 200 hosts, 1,558 requests timed out while one shard was hot, against none in the control. The scenario puts that shard at 76% of a core, and calls cost enough more on these VMs to make it 83 to 90%.
Ebb had left those hosts: extra work took at most 0.2% of each. The two that fell behind were 84% busy with 600 calls waiting, so something else had the rest of their cores, and their VMs reported almost no stolen time.
The likeliest is the tunnel's threads, which carry the other hosts' extra traffic and outrank them. Machines were also being added to the network during that run.

It was run again at 150 hosts, with quiet spells, and with every core and process sampled each 2 s. No request timed out, but p99 reached 382 ms against 130 while the shard was hot.
Extra work had under 0.1% of the six hot hosts. Each pair below is treated, then control:

| Hot host | Its process, % of its core | The whole core | Network threads pinned to that core | The machine's tunnel, in cores | Most goroutines |
|---|---|---|---|---|---|
| 0 | 87, 85 | 96, 87 | 7, 4 | 0.55, 0.30 | 203, 110 |
| 1 | 90, 89 | 99, 94 | 6, 5 | 0.51, 0.36 | 344, 105 |
| 2 | 84, 86 | 88, 94 | 4, 5 | 0.28, 0.36 | 182, 152 |
| 3 | 86, 87 | 93, 92 | 5, 5 | 0.45, 0.34 | 182, 97 |
| 4 | 84, 85 | 90, 89 | 5, 4 | 0.40, 0.32 | 180, 105 |
| 5 | 83, 86 | 88, 91 | 4, 5 | 0.27, 0.29 | 187, 105 |

A treated host has about 80 more goroutines in any case. All six happened to be on a core where the VM runs its network driver, and almost no time was stolen.
The two that queued were on the machines whose tunnels grew most, and other threads took 9% of their cores, against 2 and 5% in the control.
So the guess holds up: a neighbour's extra traffic took the last few percent of a core that baseline had all but filled. It is a correlation over six hosts, and nothing was moved to test it.

The guard did not help. Only two hosts' requests were hurt, and a queue of 300 ms does not drain in a spell of 200. It even raised its limit meanwhile.
Hosts that share a machine need their cores kept from its networking.

### News that outlasts its budget

A relay may push 8 times to each client. At 2,500 hosts the first client heard of a frozen replica within 131 ms at p99, and 95% of the others within 134 ms more, but the last few waited for a renewal.
The likely cause: the machines' clocks spread the loss over more than 100 ms, and passes 6 ms apart used up the budget before it ended.

| Gap between passes | 200 gates lost over 200 ms (`go test -run DragsOn ./internal/control/fanout`) |
|---|---|
| 12 µs a peer | The last of it waits for renewals, on relays of 500 and 1,250 clients |
| **The same, doubling with each push past the fourth, up to 100 ms** | All of it is pushed, on relays of 500, 1,250 and 8,000 clients |

The simulator had shown the same, as 451 ms to shed in `mass-reclaim` at 3,000 hosts, for a different reason: its own copy of the gap was 5 µs a peer. It now calls the relay's, and gave 83 ms before the doubling was added.

### Calls to reserved hosts when the replicas go

They rose by 22 to 38% at 2,500 hosts, although no request changed its plan. The simulator's logs of work gave three causes, for the second after a loss:

| Cause | Evidence |
|---|---|
| A stage that may run on either pool now has only one | `mass-stall` at 25 hosts, three pairs: 149 of 570 more calls a second |
| Bookings that `deep_heavy` held go to `deep` | Part of the rest, where attempts of either rose 7% |
| Front ends are relieved, so bookings that timed out now arrive | With `--client-message-cost 110us --no-spells` at 100 hosts, 172 calls a second became 2,161 |

Clients held their asking flat, but not how much of it was served. They now leave some of those plans out for as long as substitution is held back.
At 150 hosts the calls were then 0.70, 0.91 and 1.01 times as many, but the guard had cut extra work too, so the two are not separated.

### The runs with quiet spells

We meant to repeat all four scenarios at 200 hosts. Only 29 of 40 machines started, so three ran at 150, and `synchronized-raise` did not run.
A run at 25 hosts without spells was stopped unfinished, since the one with them had cut nothing and so already showed that case.

We expected the guard to keep the promise once it had acted. It brought a steady excess of 20 to 40% down to between 3 and 13%, but no run passed.
The first 10 s count, a hot shard is beyond it, and on these VMs two runs a few minutes apart differ by about as much as the promise allows.

## The figures with tickets

At 2,500 hosts, 8,333 clients and 148,000 outcomes/s, 16 relays used 9.1 cores, the controllers 0.7 and the ledger 4.7. Front ends used 161 cores, against 72 without extra work.

### Many machines

The machines were 8-core AMD EPYC VMs, 2 to 4 ms apart by round trip, joined by tunnels that use the VMs' own cores. Some lost over 10% of their CPU time to other tenants,
and their clocks differ by tens of milliseconds, which blurs the time to shed. The control's own p99 moves by 20% or more within a run.
Purity, durability and the cap held in every run. Each is `ebb lab run SCENARIO --pairs 1` in the [many-machine mode](../docs/rig.md#many-machines).

#### With quiet periods

No request failed in these. A broken promise scores a harvest of 0, so harvest is given with that gate ignored. Ratios are to the control.

| Scenario | Size and layout | Latency | p99: whole run, worst window | p99 after the first 10 s | p50, nothing attempted | Harvest |
|---|---|---|---|---|---|---|
| `steady --duration 50` | `--hosts 25 --split 1,1,3,1`, burn | **broken** | 1.10, 2.73 | 0.83 to 1.31 in 5 s bins | 1.13 | 0.51 |
| the same | `--hosts 50 --work timed --split 1,1,3,1` | inconclusive, for lag | 1.27 | 0.86 to 1.13 in 5 s bins | 1.04 | 0.19 |
| the same, built without quiet periods | the same | inconclusive, for lag | 1.35 | 1.21 to 1.41 in 5 s bins | 1.33 | 0.48 |
| `bottleneck-shift` | `--hosts 150 --split 1,5,18,5`, burn | **broken** | 2.20, 5.43 | 1.04 until the shard is hot | 1.04 | 0.15 |
| `mass-stall` | the same | **broken** | 1.05, 1.23 | 1.03 | 1.07 | 0.18 |
| `mass-reclaim` | the same | **broken** | 1.16, 1.36 | 1.13 | 1.12 | 0.20 |

- At 50 and 150 hosts, extra work was cut within the first 10 s, from about 40% of requests to about 10%. At 25 hosts the harm was too slight to find, and nothing was cut.
- In `mass-reclaim`, requests were about as slow with extra work on 2% of them as on 11%, so the machines may have drifted between the two runs. One pair cannot tell.
- In `bottleneck-shift`, Ebb left the hot shard, but its cores were 87 to 99% busy in both runs, and shared with the VMs' networking. See [above](#the-failure-in-bottleneck-shift).
- In the second after all replicas went, extra calls to reserved hosts were 0.70, 0.91 and 1.01 times those of the 5 s before. Clients shed the replicas in 101 and 107 ms.
- Every check but those on harvest was met. `synchronized-raise` was not run.

#### Larger, without quiet periods

These are from an older build, which also did not hold reserved plans back after a loss. In every run the control itself lagged, so the latency verdict is **inconclusive**.

| Scenario | Size and layout | Failed requests | p99, ms: treated, control | Harvest | Shed, ms |
|---|---|---|---|---|---|
| `mass-stall` | `--hosts 200 --split 1,5,23,6`, burn | 0 of 0.90 million | 128, 92 | 0.29 | 143 |
| `mass-reclaim` | `--hosts 200 --split 3,12,26,6`, burn | 0 of 1.26 million | 125, 88 | 0.35 | 141 |
| `bottleneck-shift` | the same | **1,558 of 0.88 million: a fail** | 930, 63 | 0 | |
| `synchronized-raise` | `--hosts 200 --split 2,12,26,6`, burn | 0 of 1.22 million | 68, 61 | 0.40 | |
| `steady --duration 34`, with the replicas' 6 machines cut off by the network for 8 s | the same | 0 of 0.41 million | 129, 82 | 0.29 | |
| `mass-reclaim --duration 70` | `--hosts 625 --work timed --whole-cells`, 35 machines | 0 of 2.6 million | 143, 51 | 0.39 | 116 |
| `lab/soak/vanish-and-stall.yaml` | `--hosts 2500 --work timed --whole-cells`, 122 machines (21 of the control plane's had 4 cores) | 0 of 10.5 million | 103, 50 | 0.40 | 473 |

- In `bottleneck-shift`, requests timed out on the hot shard. Its hosts were 83 to 90% busy in both arms, and extra work took at most 0.2% of any of them. The cause is not proven; see [above](#the-failure-in-bottleneck-shift).
- In `synchronized-raise`, with 3,335 clients, overshoot was 1.05 and 1.03, and decay 4.3 s.
- During the real cut, p99 in 2 s bins stayed between 104 and 119 ms, against 112 to 133 ms in the 6 s before it.
- `mass-reclaim` at 200 hosts also missed two checks: 5 attempts came after the notice, and deep attempts rose 1.30 times in the second after it.
- **Calls to reserved hosts rise when the replicas go.** At 2,500 hosts, the extra calls that they ran rose by 22% in the second after the kill, and by 37 to 38% after the stall and the silent loss.
  That is 3 to 6% of all their calls. Deep attempts rose 1.08, 1.26 and 1.29 times. In the simulator at 25 hosts, those extra calls rise by 13% in `mass-stall`.
- At 2,500 hosts, news reached half the clients in 50 ms after the kill and 99% in 123 ms. After a stall it was 123 and 406 ms. Pushes have been [paced further](../docs/protocol.md#news-of-gates) since, and that has not been measured on real machines.
- No run had 1 ms between zones, since these machines are further apart than that.
- 3,000 hosts need 120 machines for the cells alone, and only 101 of 8 cores could be had.

### Simulated

`ebb lab sim SCENARIO --hosts 3000 --pairs 1 --no-more-pairs` on one 8-core AMD EPYC VM, beside three pairs at 25 hosts from the same build. All pass.
That build is older than the latest tuning, so read the harvests against each other.

| Scenario | Time, s | Memory, GB | Worst window's p99 ratio | Harvest at 3,000 | At 25 |
|---|---|---|---|---|---|
| `steady` | 170 | 9.1 | 1.019 | 0.636 | 0.599 |
| `off-peak` | 192 | 7.0 | 1.019 | 0.578 | 0.562 |
| `mass-reclaim` | 225 | 12.2 | 1.023 | 0.540 | 0.505 |
| `mass-stall` | 155 | 9.1 | 1.019 | 0.525 | 0.508 |
| `bottleneck-shift` | 215 | 9.1 | 1.020 | 0.440 | 0.416 |
| `synchronized-raise` | 208 | 12.0 | 1.017 | 0.608 | 0.576 |
| `controller-loss` | 224 | 12.0 | 1.022 | 0.531 | 0.517 |
| `gray-failures` | 222 | 10.9 | 1.031 | 0.535 | 0.487 |
| `ledger-faults` | 292 | 11.1 | 1.019 | 0.641 | 0.609 |
| `tight-cap` | 138 | 6.1 | 1.006 | 0.781 | 0.758 |
| `value-drift` | 337 | 12.8 | 1.020 | 0.685 | 0.619 |

The first five miss their `harvest_min` at both sizes, and `gray-failures` at 25. For `steady` at 25 hosts, the simulator gives a harvest of 0.599 and a p99 of 55.9 ms,
and the real rig with a slightly later build 0.643 and 52.2 ms. Its clients had unlimited CPU, so these runs cannot show a shortage of it.

### Ten minutes of a fault

`ebb lab run lab/soak/FILE --pairs 1 --no-more-pairs`. The first ran with `--hosts 15 --work timed` on one 8-core VM, and the second on the standard rig at c356533. Figures are the most that any process of the kind had in `nodes.csv.gz`,
in the fault's first minute and then its last.

| Fault | Process | Heap, MiB | Goroutines | Open files |
|---|---|---|---|---|
| `replicas-stopped.yaml` | 25 clients | 6, 6 | 786, 656 | 634, 634 |
| | Serving host | 1, 1 | 115, 113 | 114, 114 |
| | Relay | 1, 2 | 79, 80 | 50, 51 |
| | Controller | 10, 8 | 67, 67 | 27, 27 |
| `ledger-down.yaml` | 28 clients | 14, 14 | 3,129, 3,139 | 1,300, 1,300 |
| | Serving host | 2, 2 | 184, 181 | 180, 180 |
| | Relay | 5, 4 | 108, 108 | 76, 76 |
| | Controller | 10, 9 | 71, 71 | 27, 27 |

No request failed in either run. With the replicas stopped, p99 was 1.03 times the control's, with a worst window of 1.25, and the verdict on latency inconclusive for lag.

With the ledger down, all 999,918 outcomes were acknowledged, none over 30 s after its return. p99 was 0.96 times the control's.
While [the backlog](../docs/value.md#recording-outcomes) cleared, one window reached 1.12, with 1.4% of baseline replies over the limit. That is **inconclusive** on one pair.
After an outage of one minute (`lab/soak/ledger-returns.yaml --pairs 2`, at cb248c1) the promise holds, with a worst window of 1.06.

## Notes on the published runs

None of the runs at 150 hosts has an interleaved companion. Tunnels that use the VMs' own cores joined the machines. In `synchronized-raise`, there were about four times as many slow requests as in the control, spread over all client VMs.

With one host on each 2-core VM (`steady --split 1,1,20,5`, 2145e9a, three pairs), harvest was 0.588. Latency was inconclusive, and met [all four conditions](../docs/lab.md#on-a-noisy-machine) for being put down to the machine; the interleaved p99 ratio was 0.985.

At full size, one relay used at most 0.7 cores and 104 MB, the three controllers 0.7 cores, and the three ledger nodes 5.7. With about 20 timed hosts on a VM, Ebb always cut extra work.

The times to drop a replica compare the relay's clock with the host's, in `gates.csv.gz` and `events.csv.gz`. Clocks were set just before the run. Afterwards half were within 1.4 ms, and the worst was 8 ms out.

In the simulator (`--hosts 3000 --round-trip 2ms --pairs 1`), that scenario keeps every promise, with a worst window of 1.012, and sheds in 59 ms.
The simulator has only 7 relays at that size, so the scenario kills them all, and its last check and its harvest of 0.44 mean little.

## The figures that were published until 0.4

### Real burn

`--hosts 150 --split 14,6,24,6`, with five hosts on each 8-core VM. With extra work, no request failed and no record was lost.

| Scenario | Commit, pairs | Latency | p99: whole run, worst window | Harvest | Simulated, with no distance |
|---|---|---|---|---|---|
| `mass-reclaim` | 3b3d039, 3 | holds | 0.98, 1.03 | 0.53 | 0.57 |
| `mass-stall` | 20574c2, 3 | holds, against a control that timed out 993 requests on a starved VM | 0.29, 1.09 | 0.55 | 0.57 |
| `bottleneck-shift` | 3b3d039, 3 | **broken** | 1.09, 1.26 | 0.43 | 0.49 |
| `bottleneck-shift` | 20574c2, 1 | **broken** | 1.11, 1.60 | 0.38 | 0.49 |
| `synchronized-raise --duration 90` | 19923f2, 1 | **broken**, as the cut heals | 0.93, 1.21 | 0.52 | |

Only the first row is a pass, since the control's timeouts make `mass-stall` inconclusive. In `bottleneck-shift`, one client VM lost 4 to 9% of its time to the hypervisor, against about 2% or less in the control.
The cause in `synchronized-raise`, where 2,500 clients reconnect, is not known. Even a `--null` pair had a p99 ratio of 1.15 on these machines.

### Full size, timed

One pair of `lab/soak/full-size.yaml --hosts 3000 --cells 160 --work timed --whole-cells`, at 19923f2, on 226 machines: one of 8 cores for each cell and ledger node, and one of 4 for each of 60 relays and 3 controllers.
All 600 replicas go within 50 ms, with notice and then silently. Then 20 relays are killed.

| Figure | Aim | Result |
|---|---|---|
| Failed requests | 0 | 0 of 11.2 million |
| Lost records | 0 | 0 of 10.9 million |
| Latency | holds | **Inconclusive**: the clients lagged in every window. p99 is 1.10 times the control's, in the worst window too. |
| Harvest | Within a tenth of 25 hosts' | **0.28**, against 0.47 with `--hosts 25 --split 1,1,2,1` and one relay killed, at 08067bd |
| From a notice until the dispatcher drops the replica | 10 ms and a round trip | Median 6 ms, p99 22 ms. **12% were later.** No replica started work over 1.2 ms after its notice. |
| From silence until it does | 100 ms | Median 53 ms, p99 108 ms. **2% were later.** |
| Heavy attempts from 0.1 s after the notice | 0 | **29** |
| Extra calls to reserved hosts in the second after each loss, over the 5 s before | 1.15 | 0.53 and 0.66 |
| Attempts 2 s after the relays die, over those before | 0.9 | 1.16 |
| Relays, controllers and ledger | 45 cores | 40 |

**This layout is too crowded to judge latency or harvest by.** The hosts' messages took [CPU that no gate sees](the-kernels-own-threads.md#timed-hosts-a-different-cause), so Ebb held extra work to 15% of requests. That is also why the control plane met its aim.
