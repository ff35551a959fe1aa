# Callers that met no limit were taken for one, and lost their plans

**Found by:** A tester, which is a model. [Keeping a limit once it is found](bug-slower-p99-lifts-bound-on-holds.md#a-limit-that-had-been-found-was-lost-again) made it about three times as common.

**How it showed:** With `allow_slower_p99`, 5 to 9 of 12 front ends with 16 to 64 callers each had over one `crowded` to ten enhanced, where 1 to 3 had. Some enhanced 3% of their requests.

**Cause:** A finding rests on noisy means, and stood until they were twice too short for it. Callers whose holds are cut come back sooner, which that allowance hid.

**Fix, in part:** The bound on refills is widened only for a limit under 16. A larger true limit is far inside it.

In the queueing model, 50 shapes with no limit ran on five seeds, and seven limits that shed ran on six, with 150,000 requests each:

| Version | Shapes under 93% enhanced on some seed | Mean enhanced | Shed at each limit |
|---|---|---|---|
| Before findings were kept | 3 | 98.8% | 98 to 469, at six of them |
| With findings kept | 15 | 91.5% | 22 to 100 |
| Now | 11 | 96.4% | The same at all seven |

**What failed:** Each of these shed more at some limit: widening no bound (41 for 26), widening by 1.3 (39 for 26), a stricter test for finding (54 for 26), a tighter bound on refills (75 for 50), and dropping a finding whose lull no longer lacks arrivals (170 for 100).

**Test:** `TestAFalseLimitIsDroppedOnceItsCallersComeBackSooner` in `internal/client/room`.

**What remains:** Most of those shapes still find a false limit on some seed, and the worst enhances 2%. `TestManyCallersThatPauseAreNeverTakenForALimit` is expected to fail. Findings are still kept, since the bug that they fixed shed requests, and this one costs only harvest.
