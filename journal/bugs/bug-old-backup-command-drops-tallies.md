# A backup by 0.3's command lacked the kept tallies

**Found by:** A tester, which is a model, at 8d8512fb.

**How it showed:** It checked as whole, and 0 of 761 requests came back.

**Cause:** A scan sent kept tallies only when asked, and 0.3 cannot ask.

**Fix:** Every unmerged scan of all time carries them. 0.3's command saves parts that it does not know, so its file is whole: 761 of 761 came back.

**Test:** `TestABackupByVersion03HasTheKeptTallies`.

**Not chosen:** refusing such a scan. `ebb value --scan` sends the same request.

**Cost:** that command now receives the kept tallies too.
