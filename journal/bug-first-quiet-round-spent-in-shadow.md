# The first round of quiet periods is spent while the plan is in shadow

**Open.** No fix has been tried.

**Found by** a tester, which is a model.

**How it showed.** A plan went from shadow to live for 2% of 1,000 requests/s, and each call locked a store with no gate for 15 ms. p99 rose from 36 to 49 ms, and nothing was cut in 130 s. Live from the start, it was cut within 15 s, though that cut did not bring p99 back in the next 35 s. 48a21cb has it too.

**Cause, by reading.** `planQuietPeriods` in `policy/frontends.go` announces the one round that it owes as soon as there is a market, whether or not extra work runs. Later rounds need a slower median. The plan stays under the safe start's first allowance, so that does not look either.

**Test.** `bench/cases/first-quiet-round-spent-in-shadow` exits 1. `CONTROL=1` leaves the trigger out.
