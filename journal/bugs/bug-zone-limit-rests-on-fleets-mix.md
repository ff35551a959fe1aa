# A zone's limit was passed if its requests were worth more than the fleet's

**Found by:** A model, which followed up a tester's note on [`max_coverage` in zones](bug-max-coverage-broken-across-zones.md). It was shown on the real policy and choosers with virtual time.

**How it showed:** One of four zones had a limit of 20%, and used gates that state no zone. With hints three times the others' it took 64% of its part, with larger requests 38%, and with lower hints 2%.

**Cause:** Only a price limits a zone's use of other zones' gates, and every zone was priced from one sample of the whole fleet's requests. Shares of a pool in each zone rested on that too.

**Fix:** Relays note each offer's zone. While a service is under a limit on all work or on a zone, or shares a pool or cap, each zone is priced from its own offers.

**A first try** left a zone with under 100 offers in the sample to the fleet's mix, since a price from so few would pass a low limit by chance. Such a zone then took 80% under a limit of 20%. Its price now has to hold for both samples.

**Tests:** `TestAZonesLimitHoldsWhateverItsRequestsAreWorthOrCost`, `TestAThinZonesLimitHoldsWhateverItsRequestsAreWorth` and `TestAZoneIsPricedForItsOwnMixOnASharedPool`.

**Cost:** Each offer carries its zone's name from the relay to the leader. A leader of 0.4 ignores it, and a relay of 0.4 sets none. A thin zone can get less than its limit.

**Left:** The fleet's mix still prices a thin zone that has no limit, and a service with no limit that shares nothing (`TestAZoneIsPricedForItsOwnMixOfRequests`). A zone's own offers change their shards' tiers as others leave the sample, and what that noise costs was not measured.
