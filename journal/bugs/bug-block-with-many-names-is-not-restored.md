# A block with very many names could not be restored

**Found by:** A tester, which is a model, by reading.

**How it showed:** In a test, 8,000 rows with long and different names failed with "proposal is too large", so the restore could not get past them.

**Cause:** A restore sent 16,384 rows at a time, each time with all the names of their block.

**Fix:** A part of over 1.5 MiB is halved, and each half has only its own names. Imports and rescues use the same code.

**Test:** `TestABlockWithVeryManyNamesIsRestored`.
