# A front end kept every large call until baseline ended

**Found by:** A tester, which is a model, at 8d8512fb.

**How it showed:** In a stall of 8 s, the heap went from 30 to 930 MiB.

**Cause:** A call that goes straight to its gate is kept in case it must be sent again. Nothing let it go.

**Fix:** It goes with its part's answer, or its plan's end. The case's heap stays at 4 MiB.

**Tests:** `TestALargeCallIsKeptOnlyUntilItsAnswerOrItsPlansEnd` in internal/client.
