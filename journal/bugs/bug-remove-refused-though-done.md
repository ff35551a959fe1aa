# `ebb members remove` said "refused" for a seat that it had just removed

**Found by:** A tester, which is a model.

**How it showed:** With syncs of 1.5 s it exited 1 after 6.3 s with "no seat is at", and the seat was gone.

**Cause:** One try has 6 s, and is then repeated. The leader took a former seat for a finished `replace`, but not for a finished `remove`.

**Fix:** It does so for both, and answers once the roster has spread. An address that never had a seat is still refused.

**Test:** `TestARemovalThatIsRepeatedIsDone`.
