# A burst of wild hints spoilt the stored estimate

**Found by:** A tester, which is a model, at 48a21cb.

**How it showed:** One client hinted 1e30 for 6 s. A good plan was switched off, or a harmful one could not be withdrawn.

**Cause:** The bound on hints rose by half for each hint over it, so a hundred of them passed it.

**Fix:** Hints and levels also pass through the [usual range](bug-one-outlier-brings-harmful-plan-back.md), which moves by time. The largest hint of all cells is taken from usable stretches only.

**Test:** `TestWildNumbersSpoilNoStoredEstimate` in internal/value/uplift.
