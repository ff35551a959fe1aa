# A brief step of the clock blinded the test for lopsided outcomes

**Found by** a tester, which is a model.

**How it showed.** The leading controller's clock stepped 30 days ahead for 2 s. Later, 5% of a good plan's outcomes went missing. `ebb value` withheld the estimate, but the controller acted on it and withdrew the plan.

**Cause.** The test counts from a date, and started afresh when tokens were a week past that. One token from the step moved the date a month ahead, and every later record was too early to count.
A cell or a retrial that began during any step, and a clock that was set back, did the same.

**Fix.** The week is counted on the steady clock. If for 10 s every notice is too early to count, the date goes back to the present, and the sums stay. That also mends a saved state.

**Test.** `TestLopsidedOutcomesShowWhateverTheClockHasDone`, whose three cases fail without the fix.

**Cost.** After a step back, about 15 s of records are left out of that test. A saved state's first week begins at the upgrade.
