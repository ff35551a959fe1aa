# The guard learned a plan's own failures as usual

**Found by** a tester, which is a model, checking [the guard for failed baselines](bug-failed-baselines-are-no-harm.md).

**How it showed.** A plan locks a row, and a baseline that meets a lock fails. After 2 to 3 minutes, 5 to 8% of requests failed without pause.

**Cause.** The usual share learned from every step that was not clearly over it, while the plan grew. Only three steps were tested, so evidence never added up.

**Fix.** While plans run, the usual share can only fall. Failures are also added up over a minute. If those are too many, plans get all four cuts at once, and what fails in the rest is the new usual share.

**Result.** 0.3% and 0.1% failed in the last 90 s of the tester's script.

**Test.** `TestFailuresThatGrowWithAPlanNeverCountAsUsual`: 0.3% fail, against 1.4%.

**Not built.** One cut for each such alarm. A small rise of the fleet's own would then bring a cut now and then, and never the fourth that acquits plans.

**Cost.** A lasting rise of the fleet's own failures by half, plus 0.2%, stops plans for 20 s or more.
