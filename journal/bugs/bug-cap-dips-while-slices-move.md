# A third of a cap was out of use while its slices changed hands

**Found by:** A model, running `TestFailoverCostsNothing` with more seeds.

**How it showed:** At seed 105 the slices in force added up to 0.69 of the cap, when the successor first moved them. With 200 more seeds, four other tests of that package dipped under 0.7 too, some before any fault.

**Cause:** A slice goes to another gate only once its holder has applied the cut. The leader made every cut that demand called for at once, so nothing bounded the part that was on its way. A failover only lets more of a shift build up.

**Fix:** The book also sums the least that gates hold. It cuts a slice for demand's sake only as far as that sum stays at three quarters of the cap, or of what gates want if that is less. The rest follows in later rounds.
A lowered cap, and a turn at a small one, still cut at once.

**Test:** `TestALargeShiftOfDemandLeavesMostOfACapInForce` in internal/control/leader has seeds 105 and 180. That package's tests all pass with 200 more seeds.

**Cost:** A shift of over a quarter of a tight cap takes another second or two for each further quarter. `ebb lab sim tight-cap --pairs 1 --no-more-pairs` harvests 0.781 against 0.780.

**Wrong guess:** To keep three quarters whatever the demand. The first gate to claim gets the whole cap, and then took seconds to hand on what nobody had asked for.

**Other seeded tests** of leases, renewals, the directory, meters, routes, the dispatcher and the gate's scheduler pass with 200 more seeds. `TestDemandFollowsCapacity` fails in 6 of 800 more cases.
In each, one client sends from 0.96 to 1.17 of its cell's share, so the cell must be emptied for it, or cannot be evened at all, as docs/protocol.md says. Every one settles within 90 s. Nothing was changed.
