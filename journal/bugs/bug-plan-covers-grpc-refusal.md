# A plan covered for a gRPC refusal that followed a message

- **Found by:** a tester, which is a model.
- **How it showed:** A grpcio servicer that calls `set_code(PERMISSION_DENIED)` and returns its reply sends a message and then the error. 41 of 50 such calls came back OK and `enhanced`.
- **Cause:** The first DATA frame counted as success, and the trailers were discarded unread.
- **Fix:** A gRPC answer is whole only with a message and then `grpc-status: 0` (`outcome.go`), and [only a whole one is replaced](bug-streamed-answer-held-to-its-end.md). Every answer on a route gets 5 ms to end before it counts as a success, so this refusal gets no token and does not count towards the cutoff. One that comes later is still passed on, and is counted alike with and without a plan.
- **Test:** `TestAPlanDoesNotCoverForARefusalThatFollowsAMessage` in `internal/client/front`.
- **Cost:** the answer waits for its trailers, which a unary server sends with the message.
