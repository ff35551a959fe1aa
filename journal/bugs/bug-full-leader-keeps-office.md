# A leader that alone was short of room refused all records

**Found by:** A tester, which is a model, at 48a21cb.

**How it showed:** A nearly full follower won an election, and refused every record beside two sound nodes.

**Cause:** Nothing took the lead away from it.

**Fix:** Each second, a leader that is short of room offers the lead to the voters that have room, unless a majority is short. It first asked for a majority with room, and a tester showed (`short-leader-stays-with-node-down`) that with one node down it then never handed over.

**Test:** `TestALeaderThatAloneIsShortOfRoomHandsOver` in internal/value/ledger.

**Changed test:** `TestANearlyFullLedgerRefusesAndRecovers` expected a lasting refusal from a leader that alone was full. That round fills a follower too.
