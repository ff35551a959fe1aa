# During an upgrade, a segment at 0% got extra work from old SDKs

**Found by:** A tester, which is a model, at 48a21cb.

**How it showed:** With `minors` in the file and another service sending `Minors`, 1,107 of 1,483 requests of `minors` were enhanced.

**Cause:** The terms spelt a segment as requests first had, and an old SDK matches exactly.

**Fix:** The terms use the configuration's spelling. So does `ebb explain`, which one existing test expects.

**Test:** `TestTermsSpellASegmentAsTheConfigurationDoes` in internal/control/policy.
