# A database with a table cut short was never copied

**Found by:** A tester, which is a model, at 48a21cb.

**How it showed:** The node stayed `disk_failed` on a sound disk.

**Cause:** Damage was a list of known errors, and pebble's size check returns a plain one.

**Fix:** Any failure to open a database or a table is damage, unless the system gave the error. Of those, a missing file and a failed read are damage too.

**Test:** `TestDamageIsMendedThoughNothingReadsIt`.
