# A shared Redis read kept the error of a lost answer or a failed handshake

**Found by:** A tester, which is a model. It is what [two](bug-dead-replica-fails-shared-read.md) [earlier](bug-unrun-read-keeps-plans-error.md) fixes left.

**How it showed:** With the plans' replica dead behind a TCP proxy, 25 of about 7,490 requests failed with EOF, though baseline's server was sound.

**Cause:** A detached command went to baseline's client only after errors which prove that it was not run. A handshake that is cut off gives EOF, as a lost answer does, and Ebb took every command for a write.

**Fix:** Two rules replace most of the list of errors.

- If no command of a call writes, those that failed are sent again after any error. So baseline gets what its own client would have got. A list names the commands that only read, and a test checks it against a real server's flags.
- The errors of a dial or a handshake are marked where they arise, by a hook on the plans' client. The mark travels in the error, so it is exact for each command and each try.

`NOPERM`, `BUSY` and `CLUSTERDOWN` count as refusals too, but not from a script, which can write and then answer with any error.

**Tests:** `TestADetachedReadWhoseAnswerThePlansClientLosesIsAnswered` and `TestADetachedReadWhoseHandshakeFailsIsAnswered`. `TestADetachedPipelineThatMayHaveWrittenIsNotSentAgain` and `TestADetachedScriptThatAnswersLikeARefusalRunsOnce` guard the other side.

**Rejected, by reading:** Noting a failed handshake beside the command, since a later try can lose an answer with the same EOF. Giving the plans' client only half of a read's timeout, since a slow store would then fail reads that it answers today.

**Cost:** A detached read that is wrong in itself, as with `WRONGTYPE`, is made twice. A plan's failed read with a timeout of its own returns its error wrapped in `context.Canceled`.

**What remains:** A write or a script whose answer is lost cannot be sent again (`TestADetachedScriptWhoseAnswerThePlansClientLosesIsAnswered`), and nor is a gRPC call. A server that hangs uses up the read's timeout (`TestADetachedReadIsAnsweredInTimeThoughThePlansServerHangs`). Both tests are expected to fail.
