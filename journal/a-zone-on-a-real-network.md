# Losing a zone on a real network

## The question

Do the promises and harvest hold on a real network, through the loss of a zone's power and links and a mass reclaim?

One machine cannot say. Its 32 cores burn 19 hosts in three zones, which leaves a zone one replica and one shard. And a stopped process's kernel still acknowledges packets, which a dead zone's does not.

The smallest fleet with a standard cell in each zone is 75 hosts. At five hosts on each 8-core VM, with one VM for each zone's clients and one for its servers, that is 21 VMs.

## The layout

The lab used to deal hosts to machines with no regard to zones, so no network could cut one off. It now keeps them apart.
`lab/soak/zone-power-loss.yaml` is `zone-loss` with the disks also cut back to their last sync. The lab stops the zone's processes and damages their files; the VMs stay up.
In the halves marked as cut, the network also dropped all of the zone's packets, from about 2 s after its crash until about 4 s before its return. Those cuts were scheduled by hand, and we missed most of them.

## Every run

The build is 569c7730 with that layout. The VMs were shared, and joined by tunnels that used their cores. 0.3 was not run.

| Run | Halves cut | p99 ratio | Failed requests | Result |
|---|---|---|---|---|
| `--null`, 3 pairs | 5 of 6 | 2.25 | 387 | Unfit. The ordinary run after it was stopped in its first seconds. |
| The same, with six VMs replaced and idle cores polling | 5 of 6 | 1.22 | 60 | Unfit. The rest used these VMs. |
| Ordinary, 3 pairs | None | 1.04; zone b 1.22 | 0 of 940,517 | Latency inconclusive: every window void. All 780,290 records kept. Harvest 0.338. |
| Interleaved, 3 pairs | 2 of 6 | 1.025 | 0 | Pass. All 1,687,175 records kept. |
| Ordinary, 1 pair | Both | 1.12; zone b 1.78 | 0 of 313,639 | Every window void, but over the limit as it stands. All 270,754 records kept. Harvest 0.312. The round trip was 3.1 ms against 1.5 in the control, for a cause that we did not find. |

Apart from those failures, the killed front ends of the three ordinary pairs had 121 requests inside, against the control's 94. [The windows that hold the crash](latency-of-a-zone-that-dies.md) were void like the rest.
That run is not put down to the machine: the check for a repeat found a median of 1.16 times the control's for requests that attempted nothing, and the simulation did not pass either.

## What binds harvest

The simulator gives 0.584 at this size, with no distance. On the VMs, front ends held back 19% of requests as `starved`, against none there, and 40% of deep attempts were late, against 24%.
The three client VMs lost 2.5, 3.6 and 5.7% of their time to the hypervisor over these runs, and their zones harvested 0.42, 0.35 and 0.29. That is a correlation over three zones. Dedicated cores would test it.

## A wrong guess

Most VMs lost little time while all their cores spun for 4 s, and much under a light load. So we blamed the waking of idle cores, and had the guests poll for 20 ms before halting.
The servers' VMs lost less, but one client VM then lost 25% for minutes, and void windows rose from 17% to all. Machines changed at the same time. We would not do it again, nor choose VMs by a short spin.

## What the rehearsal found

`ebb lab sim zone-loss --hosts 75` broke latency as zone b *returned*: 3.1% of its requests from 76 to 81 s were over the limit. Its load was still light, and deep replies were held for 30 to 40 ms where its p99 was 24.
