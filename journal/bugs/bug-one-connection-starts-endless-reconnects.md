# The front did not count a distant caller's round trip to reconnect

- **Found by:** a tester, which is a model.
- **How it showed:** A pool called a front 10 ms away. After one other connection, it dialled 25 times a second for good, and p99 was 1.22 to 1.31 times its own.
- **Cause:** [The pool never settled](bug-reconnects-slow-the-quicker-route.md). And a request's time began at the accept, so the TCP handshake was in neither the cutoff nor the ration.
- **Fix:** A connection's first request also counts one round trip, as the kernel has measured it. With only the first cause fixed, the case still gave 1.27.
- **Result:** 0.96, 1.01 and 0.97, with under one dial a second. Two more runs, which shared their cores, gave about 1.15 in the window of the disturbance, and the script called them too noisy.
- **Test:** `TestACallersRoundTripToConnectCountsTowardItsCutoff` in `internal/client/front`.
- **Cost:** In the case, about 400 requests after the disturbance got no plan.
- **Not seen:** What a caller spends before it dials, such as a lookup, and the round trip from beyond a proxy that ends TCP.
