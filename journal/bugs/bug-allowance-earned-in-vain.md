# A plan earned an allowance by attempts that never ran

**Found by** a tester, which is a model, as a lead. It repeated in the policy's own model, and was not shown on real processes.

**How it showed.** A plan that failed at once grew at the full pace, and one with no dispatcher at a twentieth of it. One that ran in a tenth of its attempts grew whole. Once the rest could run, they all did, with no safe start.

**Cause.** Allowances count attempts, and [must grow though few of those run](bug-safe-start-holds-plans-for-good.md). Nothing took that growth back.

**Fix.** A failure is no run. A live plan that has never run does not grow. Each version also remembers how often it has really run, which rises no faster than an allowance may. When it runs twice as often as that, the allowance falls back, and grows from there.
Under 200 requests/s, what counts as shown is what ran, and no longer what prices foresaw.

**Tests.** `TestAPlanThatHasNeverRunEarnsNoAllowance` and `TestAnAllowanceThatWasEarnedInVainIsLostWhenItRuns`.

**What failed.** Holding the proven rate still during such a leap: in bursts it then never rose, and a harmless plan stayed at half.

**Cost.** Attempts that begin to run do so at the old allowance for about 2 s, until the leader hears of it.
