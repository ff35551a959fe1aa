# A stray took one read error for lasting damage

**Found by:** A tester, which is a model, by reading. It was not run on real processes.

**How it showed:** In a test, a block that the disk failed to read once ended the salvage. The node's note then says to empty the folder.

**Cause:** Every error in reading a block counted as damage.

**Fix:** After an error of the disk it gives the other blocks, keeps saying that the folder is needed, and tries again.

**Test:** The end of `TestSalvageGoesOnPastADamagedBlock` in internal/value/ledger.

**Cost:** If the error lasts, it sends its records again and again, for at most a tenth of the time. Its log names the block.
