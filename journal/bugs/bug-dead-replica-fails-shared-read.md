# A dead replica for plans failed the requests that shared a detached read

**Found by:** A tester, which is a model. 0.4 has it too.

**How it showed:** Plans read a Redis replica, which was killed. 43 of about 19,900 requests then failed with its dial error, a few at each probe of the plan, though the primary was sound.

**Cause:** A detached read that had its turn got whatever the plans' client got. Only reads that Ebb refused went to baseline's.

**Fix:** A detached command that the plans' client could not run goes to baseline's. That is one with no connection, or with a replica's refusal. The plan fails, and the read counts against it as any other on baseline's connections does. `ebbgrpc.Store` does the same for a call that reached no server. `ebbhttp.Store` has one address for both. In the tester's script none of 19,856 requests then failed, and 47 took over 200 ms.

**Tests:** `TestADetachedCommandThatThePlansClientCannotRunGoesToBaselinesOnce` and `TestADetachedReadThatPlansCannotSendIsSentOnBaselinesConnection`.

**Cost:** If both clients are down, a detached read waits for each in turn.

**What remains:** A shared read first waits through the second client's retries, or for its timeout if the replica hangs. And it keeps an error after which the command may have been run, such as a lost answer or a timeout, since Ebb cannot tell a read from a write. The same goes for a pipeline of which a replica refuses only some commands. [A later fix](bug-shared-read-keeps-lost-answer.md) covers the commands that only read.

The fix left [three gaps](bug-unrun-read-keeps-plans-error.md), and at first [hid failures from the store's limit](bug-failed-redis-read-not-reported.md).
