# How many cores a cell of timed hosts needs

## The question

Does harvest hold on real sockets at full size? It was 0.28 at 3,000 timed hosts, against 0.47 at 25.

On four cores of one machine, 6 and 12 timed hosts harvest alike, and 25 harvest nothing. So a cell of 25 needs about 8 cores on loopback.
One machine cannot say what a network adds to that. The next step is 25, 19 and 12 or 13 hosts on each 8-core VM, beside 25 hosts spread over four VMs. With their control planes, that takes 19 VMs.

## One machine

One pair each of `steady --work timed --duration 42`, on four cores that also held the servers and other work of low priority.

| Hosts | Busy cores: control, treated | p99 ratio | Harvest |
|---|---|---|---|
| 6 | 0.9, 1.3 | 1.03 | 0.38 |
| 12 | 1.3, 2.4 | 1.04 | 0.39 |
| 25 | 2.3, 2.7 | 2.49 | 0.002 |

At 25, front ends find themselves starved and attempt almost nothing. Why p99 still doubles is not known; it did in a second pair too.
A cheaper stand-in for the work would gain little: it is 15% of a timed serving host's CPU, and the rest is mostly messages and scheduling.

## A few VMs

`lab/soak/full-size.yaml` with one relay killed, at 569c7730. The second column is one pair. The third is two pairs [with idle cores polling](a-zone-on-a-real-network.md#a-wrong-guess), partly on other VMs.

| Layout | Harvest; p99 ratio | Again |
|---|---|---|
| `--hosts 25 --split 1,1,2,1` | 0.18; 1.00 | 0.30; 0.47 |
| `--hosts 25 --whole-cells`: 8 cores for 25 | 0.12; 1.09 | 0.27; 1.08 |
| `--hosts 75 --cells 4 --whole-cells`: 11 cores for 25 | 0.45; 0.96 | 0.34; 1.08 |
| `--hosts 50 --cells 4 --whole-cells`: 16 cores for 25 | 0.28; 1.04 | |

No request failed and no record was lost. Latency was inconclusive in all, for lag. In the best run, 19 hosts and their clients used 2.9 cores, and relays 0.28 for each 25 hosts.

## Why we did not go to 3,000

The smaller run was not good. The reference of 25 hosts itself gave 0.18 and 0.30, where it once gave 0.47, and more cores did not bring more harvest. The governor mostly held back because typical baselines slowed, and the VMs' stolen time was large and uneven.
With that spread, a run on 1,600 cores could not have shown "within a tenth". Whether 0.4 holds back more than 0.3 on such VMs is open, since we did not run 0.3 beside it.
