# Shared VMs in the lab

## The problem

Both runs at full size could not be judged, and harvest fell from 0.66 to 0.12 on them. The lab could not pause a machine, and its simulated clients never saw a late timer, so nothing that users meet on shared VMs could be tried before renting some.
A prototype of the `steal` event existed for the simulator alone.

## Where the pauses come from

The simulator, the rig on each of its machines, and the oracle must agree on them without talking. So package `scenario` draws them.

| Question | Options | Chosen, and why |
|---|---|---|
| A machine's share over time | An autoregressive process, advanced at each pause, as the prototype had; or a function of time | A function: it turns from one hashed normal draw to the next in `spell_s`. The oracle can then ask for any second, in parallel. |
| Pauses that extra work draws | Lengthen the machine's own; or add a second stream | A second stream, with the share (all - own) / (1 - own), since the two overlap. Lengthening would move every later pause, and the halves of a pair would share none. |
| A dispatcher's machine | One for each cell, as the prototype had; or one for each relay | One for each relay, which is all that the rig can do. Its leases pause too. |
| `scope: cell` where Ebb forms the cells | Refuse it; or take the zone | The zone, which is the lab's own cell there. |
| Stolen time | Only while a core has work; or the whole pause on every core | The whole pause, because `shares` were fitted to what real VMs reported. |

## On real processes

SIGSTOP leaves no stolen time, and without root nothing can be mounted over `/proc/stat`. The lab keeps each machine's paused time in shared memory, and brings it up to date before SIGCONT.
A gate reads the kernel through `owncpu.Kernel`, which a node replaces with a view that moves that time from idle to stolen. The same memory tells a burning call what it slept through, and a timed call what it did not.

Pauses keep to the timetable, so a late signal shortens one as often as it lengthens one. Each run records the time planned and made, and the report speaks up if they differ by a tenth.

A cell that spans machines needs one of them to decide the pauses that extra work draws. Estimating on each machine would never pause clients that have no host beside them. So those alone go over UDP.

One pair of 24 s with two labs on loopback, six timed hosts, 5% stolen and `with_extra: 0.3`, on a machine at a load of 70:

| | Planned | Made, on each machine |
|---|---|---|
| Control | 1.184 s | 1.186, 1.195 |
| Treated | 1.499 s | 1.491, 1.501 |

The governor reported that "hypervisors took 5.3%". Harvest was 0.082, and 0.084 in the simulator. When the machine's own hypervisor took a third of its time, the pauses came out 14 to 25% too long.

**Void windows.** Excusing every targeted client for the whole event would be simpler, but a lagging rig would then never be noticed. A request is excused only if it was sent before the client's last pause, as long again, and a millisecond had passed.

**Timeouts.** A control's timeout near an event on baseline is blamed on the event, and the counts then decide. A `steal` event stands for the machine, so on real processes its timeouts leave `no_failures` inconclusive, as a real VM's do.

## Slow requests

Hosts could log every baseline call, but that adds a system call to each. They put four numbers in the answer instead, and the client keeps them for its slowest tenth. That tenth is of the whole run, since one that adapted would drop most of a bad stretch.

## Unmodified servers

The twin starts its copy as it would any server, so the lab has no pipes to it. The twin's process passes conditions in and reports out, which its CPU figure includes.

The first version gave the copy no speed, so it burned nothing and harvest would have been inflated. The checker's `paid_share` of 82% showed it in the first run, and a test now asserts that figure.

## Not done

- Uncounted pauses are charged to the running process in the simulator, as a real guest would charge them. In the rig they show as idle time.
- Each stop wakes all of a process's threads. That cost was not measured, and must matter at `run_ms: 2`.
- The simulated twin has no guard against harm, and gives way at once.
- Timed hosts cannot have twins.
- The lab's unmodified servers are copies of its own binary. They call nothing of Ebb's but its transport.
