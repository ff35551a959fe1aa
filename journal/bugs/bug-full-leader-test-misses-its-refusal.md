# The test of a full leader could miss its refusal

**Found by:** Ten test programs at once on eight busy cores, with `GOMAXPROCS=32`, each paused now and then for up to 0.15 s.

**How it showed:** `TestANearlyFullLedgerRefusesAndRecovers` ended after two minutes with "no answer from the ledger's leader".

**Cause:** The test was wrong. A leader that alone is full hands over within a second. If it does so before the client has had its refusal, every record is rightly taken until the test's time runs out.
A pause of 1.5 s after the disk fills gives the same failure, word for word.

**Fix:** If the leader changes first, its heir's disk is filled instead. The same refusal is required, and the test passes with that pause.

**What failed:** In 240 runs of that test alone, with random pauses, the leader never changed first.
