# An import of a damaged folder left signing keys behind

**Found by:** An author, which is a model, by reading `scraps.go`.

**How it showed:** In a test, none of three keys arrived, though two could be read. Outcomes for their tokens would be refused as `foreign`, unless the controllers' folder has the key.

**Cause:** Keys were read with an iterator, which ends at the first damage. Of the log that the database had not applied, only records were taken.

**Fix:** Keys are read by number, and from that log too.

**Test:** `TestEverySigningKeyThatCanBeReadIsSalvaged`.
