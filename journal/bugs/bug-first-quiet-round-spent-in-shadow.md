# The first round of quiet periods was spent while the plan was in shadow

**Found by** a tester, which is a model.

**How it showed.** A plan went from shadow to live for 2% of 1,000 requests/s, and each call locked a store with no gate for 15 ms. p99 rose from 36 to 49 ms, and nothing was cut in 130 s. Live from the start, it was cut within 15 s, though that cut did not bring p99 back. 48a21cb has it too.

**Cause.** The leader owed one round, and announced it as soon as there was a market, whether or not extra work ran. Later rounds needed a slower median.

**Fix.** Each version of a plan remembers how often it really ran when it was tested, and asks for a round when it runs twice as often. That covers shadow, late gates, a second plan and a wider roll-out. A successor inherits both this and a round that has not ended.

That alone did not cut the tester's plan in its one run. Two more changes followed, each measured in a model of the case with 24 seeds:

| Change | Cut within 40 s | Attempts a second 30 s later, of 17 |
|---|---|---|
| The round alone | 16 | 12 to 18 |
| New work gets up to 16 periods while their mean points to harm, and a cut for the front ends may go under 3% of a pool | 24, after 13 to 33 s | 4 to 13 |

The first of those moves the first column. The second moves the other: a plan that used under 3% of its pool could not be cut at all. On real processes the cut then came between 25 and 30 s.

**Tests.** `TestAPlanGetsARoundOfQuietPeriodsWhenItReallyRuns` and `TestACutReachesAPlanThatUsesLittleOfItsPool`.

**Cost.** 0.8 s without extra work for each new version, and up to 3.2 s by chance. A false cut may go deeper, and then takes up to 2 minutes to undo.

**Left.** The cuts do not bring that p99 back. They end at about 7 calls a second, where the lock delays a tenth of requests, and p99 would need under one.
A period holds about 125 of that fleet's requests, so it has no p99, and harm at p85 to p95 is then too small to tell from chance. At 1% of users, no seed of 24 was cut even with 16 periods.
`TestHarmToOnlyTheSlowestFewPercentIsCut` is expected to fail.
