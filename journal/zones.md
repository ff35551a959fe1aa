# Cells inside zones

**Problem.** Formed cells drew gates from every zone, and a hash chose their dispatchers. In the simulated `zone-loss`, 91% of extra work's bytes crossed between zones.

**Result.** With `EBB_ZONE` none do. These are single pairs (`ebb lab sim NAME --pairs 1 --no-more-pairs`), and other changes landed between the two columns.

| | Before | With zones |
|---|---|---|
| `zone-loss`: bytes across zones | 91% | 0% |
| `zone-loss`: harvest | 0.63 | 0.605 |
| `lopsided-replicas`, whose cells are named: harvest | 0.48 | 0.46 |

So zones save bytes, and do not yet gain harvest. `zone-loss` misses its aim for the 12 s after the loss, with 0.49 against 0.55. Prices are still the same in every zone.

## Forming cells

| Option | Verdict |
|---|---|
| One numbering of cells, each marked with a zone | Not built. Closing a cell would leave a hole, and both the placing of clients and that of gates need dense numbers. |
| A former for each zone, and nothing shared | Not built. Stating a zone would then take all harvest from a zone with no replicas, and leave a zone of GPUs idle. |
| Merge a zone that lacks a pool into another | Not built. One small pool of any service would send all of that zone's traffic across zones. |
| A former for each zone, which borrows only what it lacks | **Chosen.** The existing former is unchanged, and a fleet with no zones runs exactly one. |

A zone borrows only after 30 s without a pool, so a mass reclaim sends no surge to other zones. A new leader finds the loans in the gates' records, like the cells themselves.

## Finding near relays

A process knows relays by addresses, often from one DNS name, and a relay does not know by which address it is reached. So the leader cannot hand out a list. Asking every relay at the start would cost a connection for each pair of client and relay.
Instead a relay states its zone when it is greeted, and one in another zone drops to the end of the order. With three zones that takes about three tries. A cell's clients still agree without talking, since each ends at the first near relay of the same order.

## Latency in the zone that dies

One pair of `zone-loss` was inconclusive in the lost zone's last window, where 1.29% of requests were over the limit. Their number, 45, is that of the requests inside the killed front ends, which count as infinitely slow. The control lost 32.
A reply that is held is exposed to a kill for longer, with zones or without.
