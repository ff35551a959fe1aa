# Held replies filled a half-busy gunicorn

**Found by:** A tester, which is a model, at 8d8512fb.

**How it showed:** Four sync workers got a plan of 45 ms. After 30 s, all 3,000 requests timed out.

**Cause:** A worker is kept during a hold. The queue forms in the listen backlog, before Ebb's clock starts, and the worker never sees an arrival.

**Fix:** The agent runs [the SDK's rule](bug-held-replies-get-requests-shed.md) for each process. A hold is a debt, which a tenth of the idle time and 1% of the rest repay. An arrival during a hold shows that requests get in, and pays for ten gaps between arrivals. The agent counts requests as it reads their frames, since its goroutines would overlap those that did not.

**Tests:** `TestHoldsNeitherShedNorQueueRequests` in internal/client/room. The case's p99 was 113 and 119 ms in two runs, against 111 and 112 in shadow, with no timeout.

**Rejected:** A tenth of all time, which raised p99 by 46% where workers were 80% busy. Taking a peak of one request as the sign of such a worker, since one request may make two calls at once.

**Cost:** In the model, such workers enhance 9% of requests, and 3% when nearly full. Plans that finish before baseline lose nothing.
