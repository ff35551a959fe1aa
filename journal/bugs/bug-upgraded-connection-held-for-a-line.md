# After an upgrade, the front held the caller's first bytes until a line feed came

- **Found by:** a tester, which is a model.
- **How it showed:** A WebSocket's first message was compressed and in two fragments, so it began with `A`. Up to 12 of 12 such messages got no answer. 48a21cb has it too.
- **Cause:** The reader of requests learned of the switch only after it had read a head, and it holds a head until its end.
- **Fix:** It asks before it reads. Bytes that a caller sends right behind an `Upgrade` or `CONNECT` request had the same fault, so they wait for the answer, which says what they are.
- **Tests:** `TestAnotherProtocolsFirstBytesWaitForNoLine` and `TestARequestBehindADeclinedUpgradeIsStillRead` in `internal/client/front`.
- **Cost:** A request that is pipelined behind one of those two reaches the backend once that one's answer has begun. That wait could hang, and [is gone](bug-upgrade-holds-early-bytes.md).
