# Callers that met no limit were taken for one, and lost their plans

**Found by:** A tester, which is a model. [Keeping a limit once it is found](bug-slower-p99-lifts-bound-on-holds.md#a-limit-that-had-been-found-was-lost-again) made it about three times as common.

**How it showed:** With `allow_slower_p99`, 5 to 9 of 12 front ends with 16 to 64 callers each had over one `crowded` to ten enhanced, where 1 to 3 had. Some enhanced 3% of their requests.

**Cause:** A finding rests on noisy means, and stood until they were twice too short for it. Callers whose holds are cut come back sooner, which that allowance hid.

**Fix, in part:** The bound on refills is widened only for a limit under 16. A larger true limit is far inside it.

In the queueing model, 50 shapes with no limit ran on five seeds, and seven limits that shed ran on six, with 150,000 requests each:

| Version | Shapes under 93% enhanced on some seed | Mean enhanced | Shed at each limit |
|---|---|---|---|
| Before findings were kept | 3 | 98.8% | 90 to 469 |
| With findings kept | 15 | 91.5% | 22 to 100 |
| Now | 11 | 96.4% | The same at all seven |

**What failed:** Each of these shed more at some limit: widening no bound (41 for 26), widening by 1.3 (39 for 26), a stricter test for finding (54 for 26), a tighter bound on refills (75 for 50), and dropping a finding whose lull no longer lacks arrivals (170 for 100).

**Test:** `TestAFalseLimitIsDroppedOnceItsCallersComeBackSooner` in `internal/client/room`.

**What remains:** On real processes the tester's script still fails, with 6 of 12 front ends in one run, so no gain was seen there. In the model, most of those shapes still find a false limit on some seed, and the worst enhances 2%. `TestManyCallersThatPauseAreNeverTakenForALimit` is expected to fail. Findings are still kept, since the bug that they fixed shed requests, and this one costs only harvest.

## Doubtful findings are tried again early

A trace showed what the first fix missed. Most false findings rest on three to seven refills while plans are phased in, and no refill is timed after a finding, so nothing could undo them. Their refills were 1.9 to 7 times the usual gap, where most true limits' were under 1.5.

Every finding was already tried again once, after 10 minutes. One whose refills are over 1.5 times the usual gap now has that try after 256 arrivals, and each such try doubles the wait for the next. So a true limit is searched for about as often as before, but sometimes sooner.

| In the queueing model | Before | Now |
|---|---|---|
| Of 65 shapes with no limit, those under 93% enhanced on one of five seeds | 17 | 10 |
| Their mean enhanced | 95.5% | 98.5% |
| Shed in 11 minutes at limits of 24, 24, 64 and 100, mean of 30 seeds | 22, 46, 44, 53 | 22, 43, 49, 56 |
| Shed in the first 50 s at a limit of 200, mean of 6 seeds | 100 | 159 |

**Test:** `TestADoubtfulLimitIsSoonTriedAgain` has the shape that was expected to fail, and two more. No real processes were run.

**What remains:** A false finding that is made twice at one number, or that looks sure, still stands. `TestManyCallersThatPauseAreNeverTakenForALimit` now has such a shape. Trying those again too was not built, since it would shed more at true limits whose places come free slowly.
