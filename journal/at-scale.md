# Running on many machines

The figures of each run are in [sizing](../docs/sizing.md). This is how the runs were laid out, and what they did and did not explain.

## The problem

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

## The layout

| Option | For 3,000 hosts | |
|---|---|---|
| Tiers on separate machines, as at 200 hosts | About 180 machines for the clients alone, at 1,000 requests/s each | Not run |
| **A cell on each machine** | 120 machines, and about 25 for the control plane | Run at 2,500 hosts |

The second keeps what is new at that size, which is one control plane and one ledger under every client. It gives up real distance between clients and hosts.
The default layout counts only CPU, so `--split` was added to give clients more machines.

## The failure in `bottleneck-shift`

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

## News that outlasts its budget

A relay may push 8 times to each client. At 2,500 hosts the first client heard of a frozen replica within 131 ms at p99, and 95% of the others within 134 ms more, but the last few waited for a renewal.
The likely cause: the machines' clocks spread the loss over more than 100 ms, and passes 6 ms apart used up the budget before it ended.

| Gap between passes | 200 gates lost over 200 ms (`go test -run DragsOn ./internal/control/fanout`) |
|---|---|
| 12 µs a peer | The last of it waits for renewals, on relays of 500 and 1,250 clients |
| **The same, doubling with each push past the fourth, up to 100 ms** | All of it is pushed, on relays of 500, 1,250 and 8,000 clients |

The simulator had shown the same, as 451 ms to shed in `mass-reclaim` at 3,000 hosts, for a different reason: its own copy of the gap was 5 µs a peer. It now calls the relay's, and gave 83 ms before the doubling was added.

## Calls to reserved hosts when the replicas go

They rose by 22 to 38% at 2,500 hosts, although no request changed its plan. The simulator's logs of work gave three causes, for the second after a loss:

| Cause | Evidence |
|---|---|
| A stage that may run on either pool now has only one | `mass-stall` at 25 hosts, three pairs: 149 of 570 more calls a second |
| Bookings that `deep_heavy` held go to `deep` | Part of the rest, where attempts of either rose 7% |
| Front ends are relieved, so bookings that timed out now arrive | With `--client-message-cost 110us --no-spells` at 100 hosts, 172 calls a second became 2,161 |

Clients held their asking flat, but not how much of it was served. They now leave some of those plans out for as long as substitution is held back.
At 150 hosts the calls were then 0.70, 0.91 and 1.01 times as many, but the guard had cut extra work too, so the two are not separated.

## The runs with quiet spells

We meant to repeat all four scenarios at 200 hosts. Only 29 of 40 machines started, so three ran at 150, and `synchronized-raise` did not run.
A run at 25 hosts without spells was stopped unfinished, since the one with them had cut nothing and so already showed that case.

We expected the guard to keep the promise once it had acted. It brought a steady excess of 20 to 40% down to between 3 and 13%, but no run passed.
The first 10 s count, a hot shard is beyond it, and on these VMs two runs a few minutes apart differ by about as much as the promise allows.
