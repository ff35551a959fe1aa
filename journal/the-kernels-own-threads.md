# The kernel's own threads

## The problem

With several hosts on a VM, extra work slowed requests that attempted nothing, and `bottleneck-shift` once timed out 1,558 requests. With one host on each VM it mostly did not.
[We had not found what the hosts share](at-scale.md#timed-hosts-need-room). `top -H` and `/proc/interrupts` during a run showed it at once.

On those VMs every packet passes through two kernel workers, which are bound to the last two cores and have no more priority than a host. The lab gave hosts the *last* cores, believing that the first take the interrupts.
That does two kinds of harm.

## 1. A worker waits behind extra work

Linux lets a running thread finish its slice, of milliseconds, before a woken one of equal weight. Extra work keeps a core running nearly always, so every packet of the machine could wait, whichever host it was for.
Gates on several cores already called `sched_yield`, for [baseline's own threads](threads-on-many-cores.md). With one core there is no other thread of the process to let in, so we had left it out, and on replicas too.

One pair each of `steady --split 1,1,5,2`, four or fewer hosts on each 8-core VM, the same machines throughout. The first row is 44 s and the others 36.

| Change | p99 ratio, whole and worst window | p50 ratio, nothing attempted | Round trip, ms: control, treated | Latency | Harvest, gate ignored |
|---|---|---|---|---|---|
| None | 1.15, 1.53 | 1.08 | 2.01, 2.40 | broken | 0.60 |
| **`sched_yield` in every `Yield` of extra work** | 0.99, 1.14 | 0.93 | 2.32, 1.82 | inconclusive | 0.57 |
| **Hosts and clients kept off those two cores** | 0.97, 1.03 | 0.93 | 1.85, 1.93 | holds | 0.62 |
| Both | 0.97, 1.15 | 0.97 | 1.70, 1.75 | broken, in one window | 0.51 |

Either change removes the steady harm. Single pairs on these machines cannot rank them: in the last row the control was the noisier half, and the relay's VM lost 15% of its time while harvest was counted.
We keep both. The first is the product's, and needs nothing of an operator. The second also answers the next section.

The price is that extra work now yields to *any* thread on its core. A host that shares a core with a busy process harvests next to nothing there.

**The first version also slowed baseline on such a host**, which [a reviewer](independent-check.md) found. The call keeps Go's only P while the neighbor runs, and fell between slices, so the guard never saw it.
Baseline's p99 in the reviewer's probe was 9.0 to 10.5 ms, against 5.4 to 5.7 with no extra work. With the wait counted as a slice, it is 5.5 to 6.8. The lab's runs are from before that fix; their hosts had no such neighbor.

## 2. A worker takes a hot host's last few percent

One shard was made hot for 20 s, as in `bottleneck-shift`, with seven hosts on each VM (`--split 1,1,3,1`). The only change between the first two rows is the order in which hosts get cores. Each cell gives two sets of machines.

| Build | The hot host's core | Idle, %: control | Idle, %: treated | p99, ms: control | p99, ms: treated |
|---|---|---|---|---|---|
| e6f8121 | Carries packets | 6.5, 9.0 | 0.6, 3.8 | 83, 77 | 244, 114 |
| e6f8121 | Another | 17.1, 16.2 | 15.1, 15.9 | 50, 52 | 56, 58 |
| The dispatcher, with `sched_yield` | Carries packets | 4.7, 9.0 | 0.9, 1.5 | 129, 56 | 205, 407 |

Extra work had under 0.1% of the hot host in every run. Its *neighbors'* extra packets took 4 to 8% of its core, which is all that baseline had left, and a full core queues without limit.
Moving the host removes that, so this is the cause of the queue. At 200 hosts, the hosts that fell behind were on such cores too, with 84% of a core and 600 calls waiting. These shorter runs reached the queue, but no timeout.

**Ebb cannot prevent it.** The hot host's gate is already closed, its neighbors' cores are fine, and the queue outlasts a quiet period. So it is [a stated limit](../docs/guarantees.md), and on many machines the lab now gives hosts the cores with the fewest interrupts
(`TestHostsAreKeptOffTheCoresThatCarryPackets`).

## Timed hosts: a different cause

A timed host's core is virtual, but its messages and timers take about 0.14 of a real one, which no gate owns. One pair each of `steady --duration 24 --work timed --whole-cells`, with 25 hosts and their clients on one 8-core VM:

| Cores | p99 ratio | p50 ratio, nothing attempted | Time with a thread waiting for a core, %: control, treated | Harvest |
|---|---|---|---|---|
| Hosts share 3; clients and the generator have 4 | 2.02 | 1.56 | 35, 62 | 0.24 |
| Each host bound to one of 4 | 1.15 | 1.15 | 28, 50 | 0.42 |
| Each bound to one of 5, all cores kept awake | 1.44 | 1.26 | 36, 58 | 0.23 |
| Nothing bound, all cores kept awake | 1.77 | 1.38 | 45, 65 | 0.35 |
| **Nothing bound, and nothing spins** | 1.10 | 1.14 | 9, 41 | 0.52 |

Extra work takes such a VM from 2.0 busy cores to 4.4. The rig's spinning generator and wakers had left the hosts too little, so the lab now binds nothing where timed hosts would get under a fifth of a core each.
Each row had a different VM, so small differences mean nothing.

## Wrong guesses

- That the tunnel's program was the bottleneck. It runs wherever a core is free; the bound workers were the trouble.
- That more cores for timed hosts changed nothing. We had tried it only with the spinning left on.
- That `sched_yield` would also save the hot host. It lets the worker in sooner, but the worker needs as much.
