# The front had two of the proxy's mistakes

- **Found by:** the model that fixed them in the proxy, by reading. Both then showed in tests.
- **How they showed:** a killed front ended an answer of no stated length as if it were whole. And a request whose caller had left a full listen queue was sent when the backend recovered.
- **Cause:** the kernel closes a dead process's sockets cleanly, and the dial did not watch its caller.
- **Fix:** the front uses the proxy's `conduit.ResetUnlessEnded` and `conduit.DialFor`.
- **Tests:** `TestAKilledFrontDoesNotPassForTheEndOfAnAnswer` and `TestACallerThatLeavesAFullListenQueueIsDropped` in `internal/client/front`.
- **Cost:** a caller that closes its sending half and waits is dropped too, if the backend [leaves the dial unanswered](bug-slow-dial-drops-half-closed-caller.md) for 100 ms.
