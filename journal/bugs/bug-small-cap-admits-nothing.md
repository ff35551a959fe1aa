# A cap of a few calls a second admitted nothing

**Found by:** A tester, which is a model, in a later pass.

**How it showed:** Every order of a capped plan was refused, though the cap allowed several calls a second.

**Cause:** A bucket holds one second of its gate's slice. Refusals spread demand over the gates, so every slice stayed under one call's draw.

**Fix:** A gate's claim names its usual draw. The leader pools the slices that are smaller than that, and their gates take turns of 10 s at holding the sum.
A gate tells its dispatchers its buckets with each frame, and they prefer a host with room. The book still limits every grant to what is not counted elsewhere, so the bound on the cap is untouched.

| Simulated, one pair, load 0.55: the busiest 5 s | Before | After | Allowed |
|---|---|---|---|
| 45 hosts, `deep_cap: 0.001` | 8,664 | 19,238 | 24,300 |
| 45 hosts, `deep_cap: 0.0005` | 272 | 10,562 | 12,150 |
| 100 hosts in four cells, `deep_cap: 0.0005` | 644 | 22,061 | 27,000 |

Those figures are from before [the cap held in every second](bug-twice-the-cap-in-a-second.md).

**Tests:** `TestGatesTakeTurnsAtACapThatIsTooSmallToShare` in internal/control/lease, `TestWorkGoesToTheGateWhoseSliceCoversIt` in internal/dispatch, and `TestAGateClaimsTheDrawThatMostOfItsDemandComesIn` in internal/control/renew.

**Cost:** About 30 bytes for each cap in each frame from a gate that draws on one. A turn's change loses a second or two of that slice. With more cells or shards than turns, those that wait are refused, so the cap is not used in full.

**Rejected, and not built:**
- Deeper buckets, or debt. N gates could then each spend a whole draw in one instant, which breaks the cap.
- Never sending to a gate without room. Such a gate would never see demand, so its slice would never grow, and its cores would lie idle under a cap that does not bind.
- The plain mean as the usual draw. Many small calls would hide a plan of large ones.

A tester then showed (`large-requests-starve-shards-under-cap`) that a few large calls made shards take turns whose small ones had all fitted. A gate now keeps half of its slice or more, if that holds two of its common draws, by their geometric mean
(`TestAFewLargeDrawsLeaveEveryGateRoomForItsSmallOnes`).

At first a wait counted for at most 100 s, and the test showed that a gate with half the demand of the others then never had a turn.
