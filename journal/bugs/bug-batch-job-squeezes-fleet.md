# A batch job of the lowest priority cut the whole fleet to an eighth

**Found by** a fixer, which is a model, while checking [the guard for squeezed hosts](bug-squeezed-host-times-out.md) for false alarms.

**How it showed.** That entry's command was run with `busy 1` in place of `packets 15`, and the neighbor at `nice 19`. The host's baseline used 81 to 93% of its core, and waited for it 1% of the time.
Its gate said that it was squeezed in 37 reports, and the fleet's attempts fell from about 60% of requests to 8%.

**Cause.** All CPU that was neither idle nor the gate's counted as taken. A job that fills the gaps leaves none idle, so any host over two thirds full was squeezed.

**Fix.** Others have taken no more than baseline waited: the gate's busy time, less its CPU time. The rest of theirs counts as room. Interrupts count as before.

**Test.** The case "a batch job fills the gaps" of `TestAFullHostIsSqueezedIfOthersTakeMoreThanItLeaves`.

**Measured.** One build printed both rules' verdicts for the full host. Each row is one pair on six cores of a VM that lost 16 to 58 s to its hypervisor in each half.

| Neighbor | Reports that say squeezed: old rule, new | Timeouts: treated, control |
|---|---|---|
| `nice 19` | 39, 4 | 0, 0 |
| `packets 15` | 39, 38 | **157**, 43 |

The four came while baseline used 97% of the core. The first run shows no gain in harvest, since its clients were starved by the hypervisor.
In the second the worker took 16% of the core against 13%, and the host was overloaded in both halves. The fleet was cut within 4 s, so those timeouts are what that entry left open.

**Cost.** None found. A service whose calls wait for other hosts outside `Waiting` can still look squeezed beside such a job.

**Rejected, by reading.** Leaving out the kernel's count of niced time. It misses jobs that a cgroup's weight holds down, and blinds a gate that is niced itself.
