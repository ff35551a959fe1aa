# A few short stalls switched most extra work off

**Found by** a fixer, which is a model, while following [the Python guide](../../docs/python.md) to check [the guard for starved front ends](bug-starved-front-end.md).

**How it showed.** The guide's steps were run with the plan live for every user, at 120 requests/s for 30 s, on a busy 32-core VM. Each cell is one run, and the first seconds of each are `no_plan`.

| Cores | 48a21cb: enhanced | With the guard: enhanced, `starved` | Fixed |
|---|---|---|---|
| 6 | | 8%, **83%** | |
| 4 | | 19%, **55%** | 44%, 0% |
| 2 | 61% | 5%, **87%**, and 7%, **83%** | 32%, 15% |

On four cores the front had five stalls of 4 or 5 ms in 45 s, which is 0.05% of the time. The Go guide, whose cutoff is 76 ms, had no `starved` on two cores.

**Cause.** The guard counted stalls, and not the time that they took. With a cutoff under 24 ms, two of 4 ms within a second were enough, and any busy machine has those.
After that, one lone stall every 10 s kept it on for good, whatever the cutoff.

**Fix.** Short stalls are added up, less the 1% of the time that p99 allows for, and count once they make 16 ms. A lone stall counts only for 10 s after two that came together.

**Test.** `TestPlansAreHeldBackOnlyWhileStallsTakeMoreTimeThanP99Allows`. No old case changed.

**Cost.** A process that loses under about 2.6% of its time in short stalls keeps its plans. With eight busy neighbors from 18 s on, as in the guard's entry, p99 was 1.07 times the control's against 1.09 before, and both had 22% `starved` (one pair each). The quota was not run again.

**Wrong guess.** That `ebb demo` on two cores showed the same fault. It had 52 to 63% `starved`, but the VM was short of CPU, and the clients picked 2 to 3% of requests up over 8 ms late even with extra work off.
In a calmer minute it had 4% with and without this fix, and 10% enhanced against 48a21cb's 11%. On six cores it had none.

## The guard for squeezed hosts

[That one](bug-squeezed-host-times-out.md) cannot fire in either guide, which has no reserved host. The simulator does not model it, so a patch counted the seconds in which any reserved host's baseline used over 90% and 95% of its core for 1.5 s.
Those are where it fires if others take 5% and 2.5% of the core.

| Scenario, one pair | Seconds | Over 90% | Over 95% |
|---|---|---|---|
| `steady` | 75 | 0 | 0 |
| `calm`, at 300 hosts | 32 | 0 | 0 |
| `bottleneck-shift` | 105 | 5 | 0 |
| `moving-tail` | 120 | 15 | 2 |
| `gray-failures` | 110 | 18 | 12 |

So peak load does not bring it on, and an overloaded host does. Real runs of the last three may harvest less than simulated ones.
