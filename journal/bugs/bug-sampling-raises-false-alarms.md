# Under sampling, the controller blamed missing outcomes when none was missing

**Found by:** A tester, which is a model, at 48a21cb.

**How it showed:** In 14 of 120 segments within 95 s. Its intervals were also a quarter too narrow.

**Cause:** The expected square of a weight was divided by the sample rate, and not by its square.

**Fix:** It is divided by the square.

**Test:** `TestSamplingNeitherNarrowsIntervalsNorRaisesAlarms` and `TestOutcomesLostAtRandomRaiseNoAlarm` in internal/value/uplift.
