# Work after a request's last `Do` was not counted

**[Fixed in another way](../room-for-held-replies.md), where a request's end can be seen. The fix below was applied and then undone**, and is `bench/patches/work-after-do.patch`. A tester, which is a model, put a limit around `Do` and 200 ms of work after it. About 3% of requests were shed steadily, and 7% after one stall of 0.2 s, against none without the fix. Requests that had left `Do` raised the peak, and their places then went to holds inside `Do`. It also used a context that gin had recycled. Its gain had been shown only in the queueing model. A design to try keeps two peaks: one for requests inside `Do`, and one for those with their rests.

**Found by:** A model, while fixing [holds that add up](bug-holds-add-up-across-calls.md).

**How it showed:** In `go run -C bench ./holds`, eight threads with 40 ms of later work had twice their p99.

**Cause:** The room took a request's worker for free once `Do` had returned, and took a hold under the cutoff for harmless.

**Fix:** In Go, a request counts until its context ends. One in 16 is watched, or all while their later work takes over 2 ms. Where that work varies by over a fifth of the cutoff, a reply waits a tenth of it. Those eight threads keep their p99.

**Tests:** `TestWorkAfterACallIsSeenByItsRequestsOwnContext`, two rows of `TestHoldsNeitherShedNorQueueRequests`, `TestACallThatVaryingWorkFollowsWaitsATenthOfACutoff` and `TestARequestIsWatchedUntilItsContextEnds`.

**Cost:** They enhance 2% of requests, where they had 76%. With no limit, over 40% still are.

**What remains:** Python, Java and the front have no context that ends with the request (`TestAHoldBeforeOtherWorkIsBoundedToo`). Ending a hold frees no place until the later work is done, so a limit that sheds 0.13% with no plan sheds 0.43% (`TestNoRequestIsShedWhereMostWorkFollowsTheCall`). Both tests are expected to fail.
