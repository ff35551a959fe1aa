# The agent refused a few full batches at once

**Found by:** A tester, which is a model.

**How it showed:** 12 of 20 tries got 503 beside a healthy ledger.

**Cause:** Batches interleaved past the client's 16,384 waiting records, so each lost some entries and failed whole.

**Fix:** A batch waits its turn for that room.

**Tests:** `TestFullBatchesTakeTurnsAndNoneIsRefused`.
