# Only a third of a small cap was used

**Found by** a tester, which is a model.

**How it shows.** Six gates under a cap of 3 calls a second served 39 and 44 calls in 50 s, of which the first 8 s had no cutoff. The cap holds, and baseline is unharmed.

**Causes.** Requests come at random and cannot wait, so by Erlang's formula a third are lost even if one gate holds the whole cap. Slices also follow demand in fractions of a draw, which admit nothing.

**Fix.** A gate's claim shows whether its calls all draw the same, since its two means then agree. If so, a slice of under five draws comes in whole draws, and its last fraction is pooled for turns.
Such slices also err upwards by a trillionth, since a sum that fell short of 300 in its last digit admitted two draws of 100. The six gates then served 74 and 82 calls, and 78 with three of them at 48a21cb. Erlang's formula allows about 84.

**Cost.** None seen. Simulated `tight-cap` is unchanged in two seeds. With `deep_cap: 0.001` its busiest 5 s draw 9,358 and 9,239, against 8,780 and 8,840. Calls of mixed sizes are sliced as before.

**Tried first.** A part that a gate has refused tries no other that lacks room, so that demand stays with the gate that has the slice (`bench/patches/one-try-without-room.patch`). It loses wherever calls differ in size.

| | Before | With the patch |
|---|---|---|
| The six gates: calls served | 39 | 53 |
| Simulated `tight-cap`, two seeds: deep replies | 3,268; 2,990 | 2,931; 2,758 |
| The same with `deep_cap: 0.001`: draws in the busiest 5 s | 8,550; 9,464 | 7,442; 6,737 |

**Not built.** Pooling every slice under two draws would make shards take turns that have room now.

**Test.** `TestASmallCapIsSlicedIntoWholeDraws` in `internal/control/lease`.
