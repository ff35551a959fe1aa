# A small cap admitted nothing until every gate was upgraded

**Found by** a tester, which is a model.

**How it showed.** With three of six gates at 48a21cb, a cap of 3 calls a second admitted 0 or 1 call in 50 s, against 44 with new gates only.

**Cause.** Older gates state no size of draw, and the mean that stood in for theirs counted that as zero. So they seemed to have room, and kept slices that admitted nothing.

**Fix.** The mean is over the gates that state one.

**Test.** `TestGatesThatStateNoDrawTakeTurnsWithThoseThatDo` in `internal/control/lease`.

**Cost.** None. A cap whose gates are all older takes no [turns](bug-small-cap-admits-nothing.md).
