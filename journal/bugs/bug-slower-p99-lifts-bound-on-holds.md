# With `allow_slower_p99`, holds filled a service for as long as the plan ran

**Found by:** The author of [the bound on holds](bug-held-replies-get-requests-shed.md), a model.

**How it showed:** In the queueing model, a plan of 300 ms had 54% of requests shed by a limit of 24, and queued requests for minutes before 16 threads.

**Cause:** Such an endpoint asks for more requests in progress than baseline has, so baseline's peak could not bound it, and nothing else did.

**Fix:** A process looks for a number of requests in progress at which arrivals go missing. Once 12 have, it keeps its holds under that number, less its square root, for 10 minutes or until an arrival passes it.
A fixed set of callers also stops sending at some number. But there one caller refills the last place, more slowly than several fill a lower one, so that is left alone.

**Tests:** `TestHoldsAreBoundedWhereP99MayRiseToo` and `TestCallersThatMeetNoLimitKeepTheirPlansWhereP99MayRise` in internal/client/room, on seeds 1 to 12 while it was written. `TestWhereP99MayRiseOnlyAFullProcessIsCrowded` in choose, and `bench/cases/slower-p99-fills-the-threads` on real processes.

**What failed:**

- Measuring the usual gap only well under the top. A process that fills at once never has such a gap, so those that end in a new top count too.
- Counting the gaps of a queue that refills several places at once. They made the usual gap zero, and a pool looked like a fixed set of callers.
- Lowering the top each second in which it was not reached. A finding that wavered was lost, and 4.5% were shed.
- Trusting the usual gap for good. Six callers with no pause, in `TestAZoneBorrowsAReplicaUntilItsBytesCostTooMuch`, were taken for a pool and kept 0.3% of their plans. A limit now counts only if baseline fits under it at the usual gap, and is dropped if the rush that follows lasts longer than a queue could.

**Cost:** At a limit, about 40% of requests start a plan that then loses its place. With no limit, a false finding cost up to 4% of plans in the model.

**What remains:** The limit shows only by refusing requests: 18 to 253 of 50,000 in the model, over seven seeds of an earlier version (`TestNoRequestIsShedBeforeALimitIsFound`). A worker that takes one or two requests at a time, with a queue, does just what callers do who wait for each reply (`TestSingleWorkersDoNotQueueWhereP99MayRise`). Both tests are expected to fail. A limit on one route, or one that several processes share, is found only if the process stops at a steady number.

**Why none at all cannot be had:** Take two processes with the same requests, one with a limit just over baseline's peak and one with none. They look alike until a request is refused. The option exists to hold replies past that peak in the second, so whatever does that sheds in the first.

## A limit that had been found was lost again

**Found by:** A model that ran the queueing model for a million requests, where its tests ran 50,000.

**How it showed:** With a limit that is barely passed, requests were shed every few minutes for all of four hours. Any limit was also searched for anew every 10 minutes.

**Cause:** Whether a limit had been found was worked out at each arrival, from a running mean of 32 gaps. When that wavered, holds were let past the limit, and its top began to sink.

**Fix:** A finding stands until the mean is twice too short for it. It is tried again once, after 10 minutes. A limit that is found twice at the same number is kept until the process has not been full for 10 minutes, which also lets a lowered one be found.

| Requests a second, and limit | Shed of 50,000, mean of 12 seeds | Shed of a million, seed 1 |
|---|---|---|
| 200, 24 | 59, now 15 | 436, now 37 |
| 65, 24 | 76, now 23 | 1,496, now 29 |
| 2,000, 200 | 120, now 62 | 112, now 33 |

**What failed:** Keeping a finding whatever the mean did. Four staggered callers were taken for a limit, and lost every plan on some seeds. Never trying again was not chosen, since one wrong finding would then cap a busy process for good.

**Cost:** With no limit, the worst of 12 seeds enhanced 97.6% of 200 requests a second, where it had 99.1%, and 95.9% of those four callers', where it had 97.3%. Larger sets of callers [lost far more](bug-false-limit-ends-plans.md).

**Tests:** `TestNoRequestIsShedBeforeALimitIsFound` fails outright if a request is shed after 15 minutes. `TestHoldsAreBoundedWhereP99MayRiseToo` passed while 0.6% were shed. It is now expected to fail while any is, and fails outright over 0.2%.
