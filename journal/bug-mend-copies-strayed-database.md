# A damaged node mended itself from a strayed pilot's database

**Found by:** A tester, which is a model. It was not tried on older builds.

**How it showed:** A grown pilot's first node led alone on its old disk, and was put out. While it still ran, a bit flipped in another node's database, and that node copied the strayed one's. It then had the wrong records, and was counted for writes that it never stored. One lost disk lost 200 acknowledged outcomes.

**Cause:** Lender and borrower compared only the cluster's id, which a strayed node shares.

**Fix:** A node whose own roster has one seat lends nothing. It has no peers, or has strayed from them.

**Open:** By reading, a strayed node whose own database is too damaged to open still lends it, since it cannot read its roster. The borrower should also refuse a copy whose roster is older than its own seat.

**Test:** `TestAPilotThatLedAloneLendsNoDatabase`.
