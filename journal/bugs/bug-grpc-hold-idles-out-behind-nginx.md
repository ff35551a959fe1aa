# A held gRPC answer left nginx a connection that was about to close

**Fixed [in another way](../limits-of-the-front.md#a-grpc-hold-and-the-backends-close). The fix below was applied and then undone**, and is `bench/patches/goaway-ahead-of-held-answer.patch`.

- **Found by:** a tester, which is a model.
- **How it showed:** nginx called the front, before grpcio with an idle timeout of 1 s and a plan of 1.3 s. About one call failed with 502 for every 130 to 240 long holds, most of them on no route.
- **Cause:** To the backend a held call is over, and to nginx its connection is busy. [The limit on such holds](bug-hold-idles-out-http2-connection.md) left gRPC out, on the wrong guess that its servers' GOAWAY is warning enough.
  nginx reuses a connection as soon as it has its answer, and repeats no call that then meets a GOAWAY. The front also passes the backend's own GOAWAY on behind a held answer, however short the hold.
- **Tried:** A held gRPC answer has a GOAWAY ahead of it, which refuses nothing, if the backend has had no call for 750 ms or has ended the connection.
  The tester's case failed 3 of 7,508 calls before. It then failed none of 30,929 with the first of those two conditions, and none of 36,325 with both, where 1,474 were enhanced.
- **Why it was undone:** A tester, which is a model, called the front with grpclib, which ends every open call at any GOAWAY. With a plan of 1 s and no fault, every call that was held for over 750 ms failed: 38 of 3,715, against none of 3,780 before the fix.
  That needs only default settings, while the old bug needs nginx and an idle timeout near 1 s.
- **Rejected, by reasoning:** Ending the hold at 750 ms, as for other HTTP/2, which takes long plans from every quiet gRPC caller. A GOAWAY at 750 ms, which would add a backend connection for the rest of the hold.
- **Not tried:** A GOAWAY behind the answer, in the same write.
- **Tests:** `TestAGRPCCallerLeavesAConnectionThatMayEndBehindItsHeldAnswer` in `internal/client/front` is expected to fail. `TestNoGOAWAYOvertakesAHeldGRPCAnswer` fails with the patch.
