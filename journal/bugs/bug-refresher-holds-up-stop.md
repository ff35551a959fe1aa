# A refresher that a job had started held up every stop

**Found by** a tester, which is a model, reading the code. A test repeated it.

**How it showed.** A gate said that extra work was running during each call of a loop that a job had once detached. With long polls that is always, so `ebb stop --wait` could not end.

**Cause.** A stop waited for every unary call on a context that came from a job, however long ago.

**Fix.** It waits for the calls that begin before the job's cutoff. Later ones are the server's own work, as the computing of detached work already was.

**Test.** `TestARefresherThatAJobStartedDoesNotHoldUpAStop` in `gate`.

**Cost.** A stop does not wait for a slow fill's later calls. It could already be confirmed between two of them.
