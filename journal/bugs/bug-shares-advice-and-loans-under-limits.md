# Shares, advice and loans were wrong with uneven traffic, several services or a limit

**Found by:** A tester, which is a model, at 562fd9b, on real processes.

## A share shrank to a tenth

A service with a 70% share and 39, 3 and 3 requests/s in three zones got 6 to 9 enhanced/s in the first, and 31 when alone.
It had one part for the whole pool, and asked for twice what its prices sold. With most of that part idle in other zones, each step shrank it. Shards did the same.

Now each site (the gates of one zone and shard that serve the same places) is split apart. A service asks for its demand at a price of zero, which does not depend on its part, so no loop is left.
Asking for the whole pool by the fullest zone was considered and not built, since it would leave the other zones idle.
Inside its share a service asks for 1.35 times its demand and not 1.1. The others' overbooking had otherwise been paid for by its refusals.

That gave 32 to 36/s in the zone, but did not mend the shard on real processes (21/s), though its unit test passed. Clients counted requests by shard only where there was a safe cutoff, so under `allow_slower_p99` all shards seemed equally busy.
They now count the others too, which gave 28 to 31/s. A service that shared nothing at first ignored that count, so its hot shard was booked 2.4 times over and the others by half. It now counts them too (`TestAHotShardIsPricedWhereP99MayRiseToo`).

**Cost:** Dividing 1,000 sites among 150 services took 93 ms on a busy machine (`BenchmarkDividing`). Such a pool is therefore divided every 1.5 s, and small ones every 125 ms as before.

**Test:** `TestAShareHoldsInEachZoneAndShardHoweverUnevenTheTraffic`.

**Left:** Only prices know of shares. When a small pool is busy by chance, its dispatcher refuses the service that is inside its share too. `TestAServiceInsideItsShareOfASmallFullPoolIsNotRefused` is expected to fail.

## Twelve small services were advised 12 cores, or none

Each service was advised whole cores as if alone, and those were added. Now their demand curves are added, and one advice is drawn from the sum.

**Test:** `TestServicesAreAdvisedToShareCores`.

## Advice followed the operator's brakes

It fell to 0 under a plan's stop, and rose fivefold under a limit of 5%, so an autoscaler would have undone the limit.
Curves are now drawn for the supply with no limit. A stopped plan's demand cannot be seen, so the advice does not fall meanwhile.
Freezing it under any limit would be simpler, but a lasting limit of 80% would then end autoscaling.

**Test:** `TestStopsAndLimitsLeaveTheAdviceAlone`.

## Only prices knew of a zone's stop or limit

Replicas stayed on loan to such a zone, clients with no zone stayed in its cells, and `explain` blamed the pool. Prices also missed the limit of a lender's zone.
All four now go by the zones' limits. A limit of 0% on a plan is no longer explained as its mode.

**Tests:** `TestAZonesStopOrLimitReachesPricesLoansAndExplanations`, `TestLoansGoByWhatStopsAndLimitsLeaveOfAReplica`, `TestClientsThatStateNoZoneLeaveAStoppedOne`.

## Smaller ones

- A zone that had been cut off for 45 s could not be stopped. The leader cannot tell it from a misspelling, so the refusal now names `--unseen`.
- `config apply --dry-run` ignored `--after`.
- A zone's stop counted "1 of 0 gates".
- A plan whose every call failed was said to fail in 15% of attempts, since most ended late while gates rested. Late attempts no longer count.
