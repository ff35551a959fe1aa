# A handler whose fan-out timed out with answers unread was served as enhanced

**Found by:** A tester, which is a model, while trying to break the fix for `forward-error-ignored`.

**How it showed:** 52 of 60 such replies held one to three of four answers. The same code in a plan failed.

**Cause:** Only plans had the rule on a fan-out's timeout.

**Fix:** The rule is one type, `extra.Fanout`, which plans and jobs share.

**Test:** `TestAJobFailsIfTheTimeoutOfItsFanOutPassesBeforeItReturns` in internal/base/extra.
