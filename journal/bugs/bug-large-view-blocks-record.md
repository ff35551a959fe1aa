# A list of gates over 1 MiB kept clients from leases and from `Record`

**Found by:** A tester, which is a model, at 48a21cb, in a later pass.

**How it showed:** With 3,900 shards, a client that connected again got nothing, for good.

**Cause:** The first grant held the whole cell, and could not be sent.

**Fix:** A view holds about 64 KiB of groups at most, and the rest follow with the next grants.

**Test:** `TestAViewOfManyShardsComesInFramesThatFit` in internal/control/directory.
