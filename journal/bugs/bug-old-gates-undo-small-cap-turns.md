# A small cap admitted nothing until every gate was upgraded

**Found by** a tester, which is a model.

**How it showed.** With three of six gates at 48a21cb, a cap of 3 calls a second admitted 0 or 1 call in 50 s, against 44 with new gates only.

**Cause.** Older gates state no size of draw, so they seemed to have room, and kept slices that admitted nothing. They tell dispatchers no slices either, so they got all the demand, and the new gates had no size to state.

**Fix.** The mean size is over the gates that state one, and if none does, the configured draw stands in. The tester's script then had 75 enhanced.

**Wrong guess.** That the mean alone was at fault. With only that mended, the script still had 1.

**Test.** `TestGatesThatStateNoDrawTakeTurnsToo` in `internal/control/lease`.

**Cost.** Until a new gate has had demand, requests far under size 1 may make older gates take [turns](bug-small-cap-admits-nothing.md) that they do not need.
