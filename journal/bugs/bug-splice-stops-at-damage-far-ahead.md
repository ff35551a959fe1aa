# A splice stopped at a key that was sound in both databases

**Found by:** A tester, which is a model, as `splice-fails-on-different-keys`.

**How it showed:** Two ledger databases at the same entry each had one flipped bit, in different keys, and the third disk was lost. They never mended each other: "both databases are damaged at "\x00applied\x00"".

**Cause:** Pebble's iterator opens the next table of every level. So a damaged first block in one table failed every read that began before it with nothing between in that level, and the splice took that for damage in the key at hand.

**Fix:** When neither database gets further, the read is tried again with an end at the next key where a table begins. Only then does the splice give up.

**Test:** `TestDamageInALaterTableHidesNoEarlierKeyFromASplice`. `TestASpliceIsExactOrFails` passed with 300 seeds.

**Limit:** a damaged block hides all keys in its span, those of older tables too, since it may have changed them.
