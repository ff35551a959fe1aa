# A run of the lab ended with "69 rows are repeated"

**Found by:** A tester, which is a model, in one `ebb lab run`. Its files were not kept.

**How it showed:** The checker refused the run. The message is about the lab's own table of requests, so the ledger and its export have no part in it. It goes on: "have a negative latency or are not in the trace".

**Cause:** Probably this one, which is not proved for that run. Nodes hear of the start 200 ms ahead, each through its own pipe. A process of clients that took an order before it had heard read the time as zero. It then put the request's start in the future, and its latency was too short or negative.
A build that delays that news by 500 ms for one process gives the same message. Freezing the process across the start did not, in three tries, since it reads the news first.

**Fix:** The process takes no order until it knows the start. The message now gives the row's latency, which tells the causes apart.

**Test:** `TestAnOrderThatOvertakesTheStartWaitsForIt`.

**Left:** By reading, a generator that hears of a trigger over 100 ms late can send requests that are not in the trace. The checker refuses such a run too, so it gives no wrong verdict.
