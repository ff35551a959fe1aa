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
| The governor tests whether extra work caused that rise | 6% to 18% of requests are throttled from 56 s | Likewise |
| Two quiet periods | 3% of requests | Likewise |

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
