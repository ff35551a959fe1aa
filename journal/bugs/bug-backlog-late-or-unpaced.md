# A backlog of records was resent late, cleared late, or not paced (K33, K32)

**Found by:** Earlier checks by models that did not write the code. The docs had been changed to allow each.

| How it showed | Cause | Fix |
|---|---|---|
| After a reconnection, calls with tokens over 128 characters failed beside a healthy ledger: 11,086 of 16,384 in the test | Past the first 2 MiB, resends followed a timer | Each answer makes room for as many bytes more |
| Callers that gave up within 1 s and retried all woke at once | Only a single slow call counted as an outage | An outage runs from the oldest call that has gone unanswered until the ledger answers |
| Callers that paused over 5 s between tries took over 30 s | Each pause ended the outage, so the backlog was underestimated | The same |
| A client that started in the outage, or whose rate rose in it, took over 30 s | Its usual rate was no guide | The pace doubles every 0.5 s: at once with no usual rate, and otherwise after 22 s |
| A backlog over 150,000 took over 30 s | The bound was a tenth of one core | It is a tenth of the process's cores |

**Tests:** `TestLongTokensAreResentAsFastAsTheLedgerAnswers`, `TestCallersThatGiveUpQuicklyAndRetryWakeInTurns` and `TestEveryBacklogThatATenthOfTheCoresCanClearTakesUnder30Seconds` in internal/control/peer.

**A regression:** a tester showed (`one-cancelled-record-paces-next-batch`) that idle time after one cancelled call counted as an outage, and a batch took 17.9 s for 2.5.
Idle time no longer counts toward the second, and the answer to a call that has left ends the count (`TestCallsThatGiveUpBesideAHealthyLedgerPaceNoLaterOne`).

**Cost:** Callers that retry quickly are paced like any others after an outage. None of this was measured on the rig.

**No fix is possible** for a backlog of over about 150,000 for each core. Clearing it in 30 s takes more than a tenth of the CPU, and baseline comes first. No single call waits long for its turn even then.
That figure rested on an outdated cost of a record. It is [now about 500,000](../pacing-a-backlog.md#the-rates-in-04).

**A lead that did not repeat.** Front ends with a goroutine for each outcome were seen at 620 MB in an outage. The SDK refuses calls past 16,384, and 200,000 such goroutines left 81 MB live (`BenchmarkAGoroutineForEachOutcomeInAnOutage`).
A caller that retries `ErrBacklog` in each goroutine has no such bound. This was not rerun on real processes.
