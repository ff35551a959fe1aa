# Only a third of a small cap is used (open)

**Found by** a tester, which is a model.

**How it shows.** Six gates under a cap of 3 calls a second served 39 and 44 calls in 50 s, of which the first 8 s had no cutoff. The cap holds, and baseline is unharmed.

**Causes.** Requests come at random and cannot wait, so by Erlang's formula a third are lost even if one gate holds the whole cap. Slices also follow demand in fractions of a draw, which admit nothing.

**Tried.** A part that a gate has refused tries no other that lacks room, so that demand stays with the gate that has the slice (`bench/patches/one-try-without-room.patch`). It loses wherever calls differ in size.

| | As shipped | With the patch |
|---|---|---|
| The six gates: calls served | 39 | 53 |
| Simulated `tight-cap`, two seeds: deep replies | 3,268; 2,990 | 2,931; 2,758 |
| The same with `deep_cap: 0.001`: draws in the busiest 5 s | 8,550; 9,464 | 7,442; 6,737 |

**Not built.** Pooling every slice under two draws would make shards take turns that have room now. Pooling only the fractions is harmless only if all draws are of one size.

**Test.** `TestASmallCapIsSlicedIntoWholeDraws` in `internal/control/lease`, expected to fail.
