# Prices by zone, and lending replicas

**Problem.** `lopsided-replicas` harvested 0.46 against an aim of 0.60, and `zone-loss` 0.41 to 0.45 while its zone was down, against 0.55.
All figures are single simulated pairs (`ebb lab sim NAME --pairs 1 --no-more-pairs`). Unrelated changes move them by about 0.01, and a 12 s window by 0.04.

## Where the harvest went

In `lopsided-replicas`, 25 of 49 replica cores were used. The zone with none harvested 0.19. The zone with three quarters of them harvested only 0.59, since its price counted demand that could not reach them.

In `zone-loss` from 48 to 60 s, we expected the same cause, and were wrong:

| Cause | Evidence | Now |
|---|---|---|
| The dead zone's clients stayed in the count for 15 s, at the survivors' higher rate | The replicas' price was 0.11 where 0.07 clears, and they were 59% busy | Fixed: each zone has its own count, and they are 83% busy |
| The cutoff does not follow the rise in load | Late replies end at 32 ms, and p99 is 61 ms | Not a matter of zones |
| The governor tests whether extra work caused that rise | Half of the attempts are throttled from 56 s, which costs about 0.07 | Likewise |
| Two quiet periods | 3% of requests, or about 0.02 | Likewise |

## What each change gains

One build, with each part switched off by a patch:

| | `lopsided-replicas` | `zone-loss` | The same, from 48 to 60 s |
|---|---|---|---|
| Neither | 0.465 | 0.584 | 0.452 |
| Prices by zone | 0.518 | 0.589 | 0.462 |
| Loans | 0.613 | not run | not run |
| Both | 0.615 | 0.597 | 0.462 |
| Both, in a later build whose cutoff follows rising load | 0.629 | 0.647 | 0.578 |

So loans are nearly all of the gain while bytes are free. Prices by zone matter where loans do not pay, and the busier replicas in `zone-loss` earned no more than noise.

## Prices

Each zone is solved from its own third of the sample, so three zones cost no more than one. Caps and tolls are solved over all. The relay sends each client only its zone's prices, so older SDKs get them too.
A price for each cell was not built. It would cost the leader work for 1,200 cells, and loans make a zone's cells alike.

## Loans

| Option | Verdict |
|---|---|
| A dispatcher sends its overflow to other cells' replicas | Not built. Pools are overbooked, so there is always overflow, and it would cross zones when nothing is uneven. |
| Named cells of a zone share all their replicas, to pool their bursts | It loses. `ordinary-day` has 0.616 without, 0.608 in pairs and 0.594 in fours. Dispatchers do not see each other's calls, so cheap refusals (58,000) become late plans (57,000). The code is `bench/patches/share-replicas-among-cells.patch`. |
| **The leader moves whole replicas, and shares one only with a small borrower** | It uses the placement that formed cells already have, so relays and dispatchers are unchanged. |

Each second the leader deals from everything being at home, and favors the loans that the gates' records show. So it stores nothing, and a successor deals alike.
With 30,000 gates in 1,200 named cells, a third of them with no replica, forming and dealing take about 50 ms on a busy VM (`go test ./internal/control/cells -bench Lending`).

## What failed

- A margin for new loans did not stop them moving. With 1.5% noise in demand, 2 of 20 random fleets passed one replica between two borrowers every other second.
  Putting present holders first left 2 of 20, and so did making a newcomer outbid the holder. Both together leave none.
- Replicas were first cut into equal parts, and a zone with very few requests could never afford one. A borrower now takes a part of its own size.
- Clients of a zone with no gates at all joined other zones' cells. That hid their bytes from the price, and their demand from the advice. They now have a cell of their own.
  Where replicas are fewer than zones, more dispatchers therefore share each. The simulator has gates in every zone, so that cost is unmeasured.

## Cell size

We changed no limit on a cell's size, and tried no other.

- `ordinary-day` names cells of 25 hosts, and harvests 0.636. With `--form-cells`, two zones rise from 0.64 and 0.69 to 0.68 and 0.76. But the governor held the third zone's one cell back for 50 s, so the fleet had 0.581. A larger cell makes each such mistake dearer.
- `big-hosts` harvests 0.711, and its cells are bounded by a dispatcher's core. In a cut of one zone, a feature shard's spare time was 0.40 of its cores by the oracle. Baseline's own messages take 0.07, and the core that is kept free 0.03. Extra work fills about 0.25, a fifth of it with messages.
- A profile of that cut showed a dispatcher searching for hopeless orders after every frame, in the square of the orders booked. Spacing the searches out took the pair from 260 to 182 CPU-seconds, and harvest from 0.763 to 0.757. The simulator does not slow a busy dispatcher, so no score had shown it.

## A wait in the real test

The test of a loan's end gave the news 300 requests to reach the client. Under the race detector, where the test's process stalls for a second at a time, calls twice still crossed zones after that.
Under the detector it now waits for 300 requests in a row with no enhanced reply, and then demands that there is none while the other zone has 200. The plain build keeps the old bound on how soon the news arrives. Nobody else has checked this change.
