# Cutting extra work when time is stolen

This was the first design. Stolen time is now one of the tests of [one limiter](one-limiter.md).

## The problem

At ffa266c, halves with extra work lost more CPU to the hypervisor than their controls in 29 of 33 pairs, and p99 rose with the loss. Two scenarios broke the latency promise that way.
[One bad window](one-bad-window.md#stolen-time-is-harm-that-ebb-does) has those runs, and three designs. Only the second was built, so the designs were not raced.

## The choices within it

| Question | Choice | Why |
|---|---|---|
| Whose loss? | The gate's whole machine | One core's count moves in 10 ms, which is 2% of a report. The kernel sums all cores before it rounds. A reading takes 58 µs (`go test ./gate -bench ReadTicks`). |
| What counts? | The median of 3.5 s | A single pause of 20 ms is 2% of a second, and is over before a cut could help. |
| Against what? | The loss that remains under a cut | A recent minimum would come to include the loss that Ebb causes. With a fixed bound, a VM that always loses 2% would never harvest. |
| How deep? | To 20% of spare CPU | In `steady` that is a quarter of the attempts, and about 43% of the value. It was not searched. |

With a made-up `/proc/stat` that showed a 1% loss for 10 s in every 40, real processes cut within 2 s, and were back 10 s after it ended. Harvest was 0.488 (one pair of `steady`, latency inconclusive).
A first try of that run overlapped a stray load generator, and showed nothing.

[Independent checks](independent-check.md) found that a failover dropped the cut, and that three kinds of outage wore the usual loss down. Each was missing evidence being read as no loss.

## On real losses

Old and new builds ran alternately, a pair at a time, on five fresh VMs. The last two ran `steady --duration 40`, after one `--null` pair.

| Scenario | First on the VM | ffa266c: verdict, harvest, seconds stolen from each treated half | 924ab1a |
|---|---|---|---|
| `controller-loss` | ffa266c | inconclusive, 0.548; **218**, 0.8, 0.5 | pass, 0.525; 6.5, 0.6, 1.3 |
| `synchronized-raise` | ffa266c | inconclusive, 0.586; **36**, 3.0, 0.5 | pass, 0.599; 1.2, 0.5, 1.1 |
| `ledger-faults` | 924ab1a | pass, 0.636; 0.8, 0.9, 0.6 | **fail**, 0.618 with the gate ignored; **80**, 0.6, 0.7 |
| `steady` | 924ab1a | pass, 0.626; 9.1, 0.5, 1.6 | pass, 0.601; **4.7**, 0.2, 0.2 |
| `steady` | ffa266c | pass, 0.615; **13**, 0.2, 0.7 | pass, 0.632; 0.6, 0.7, 0.8 |

**The first two rows looked like a clear win, and are not.** Swapping the order showed that a VM's first half with extra work (in bold) loses time whichever build runs it, and the most on four VMs of five.
Earlier comparisons on such VMs usually gave the older build that place, so their verdicts lean towards the newer one.

The next guess was that a fresh VM loses time whatever it runs. It loses far less without extra work: the null pairs' first halves lost 0.8 and 2.5 s, and the first halves with extra work after them lost 4.7 and 13.
That is two cases. It fits a host that takes a minute or two to make room for a guest's new load.

**The cut did not save `ledger-faults`.** The worst second of loss and the broken window were both at about 20 s. Harvest in that pair was 0.572, which implies a cut of only about 25 s in the whole run.
So either the loss went on under the cut, or it became usual and the cut was lifted. The raw files were not kept, and the lab records neither the loss nor the limit over time.

On one long-lived VM, the other eight scenarios had [no failure](ticket-results.md#real-processes), where ffa266c had three. Those runs were not alternated, so they are weak evidence.
The cost is plain, though. With 10 s lost in each of two halves, `steady` fell from 0.63 to 0.54 and missed its check on coverage swing. With under 1 s lost in each half, harvest was 0.632.

## What is left

- Record the loss and the limit each second in the lab, so that the next failure can be read.
- Forget the latest readings while only replicas are left. They can bring one needless cut of 13 s when reserved gates return.
- Try a cut to nothing, and a usual loss that is learned only with no extra work at all. At 20%, a rig's load is still well over its control's.
- Try a slow first rise. It would give a host time to make room, at the price of every start's first minute.

Two starts of `off-peak`, on fe0a9a5 and 70b039e, were stopped within a minute for fixes, with no result. The first had already lost 77 s.
