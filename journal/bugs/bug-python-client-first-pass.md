# Ten faults in the Python client and the agent

**Found by:** A tester, which is a model, at a6aefda, before either was released. Its scripts were run again after the fixes.

| Fault | Cause | Rule now |
|---|---|---|
| A partial HTTP plan was served as enhanced: 149 times for 426 timeouts, and now 0 for 419 | The plan caught its HTTP client's timeout inside `ebb.http`, and the agent had already answered | The agent needs an answered call for each block, on a connection that was not reset. Looking for resets alone left 3 for 403. |
| One foreign token blocked all later outcomes | The agent retried it until the batch timed out, and Python repeated that batch | The agent passes the refusal on, and no retry goes ahead of a new outcome. |
| A worker that gunicorn was replacing held requests for up to 25 s, and now 0.13 s | Its exit waited for the ledger | An exit hands its outcomes to the agent, which keeps a batch whose sender has hung up. |
| `record` held a request for 10 s | The main thread's return was taken for the exit | Only the real exit ends the sender. |
| A draining agent left before an asyncio process's last outcomes | The session ended with the loop | It stays connected until `close` or the exit, and the drain counts batches too. |
| A forked worker deadlocked | A background thread was importing the idna codec | Background threads import nothing. |
| `close` and `asyncio.run` hung before Python 3.12 | `asyncio.wait_for` swallowed a cancellation | The client does not use it. |
| A late plan failed its request | Its cancellation passed to a task that baseline awaited | No plan's task is cancelled while its baseline runs. |
| With certificates, no outcome was recorded | The docs left out the role `recorder` | They name it, and the agent logs a batch that fails. |
| An `endpoint` with no hash raised | It was a dictionary's key | Its text is. |

**Tests:** `clients/python/tests`, `internal/client/agent`, and `TestEveryClientConforms`.

**What the quick exit costs:** A process that ends with no `close` while its agent is not running loses its unsent outcomes, and logs that. Before, it saved them if the agent returned within 10 s.
Two ways to keep them were considered and not built. A detached helper process dies with its container, and a spool file needs a folder that the agent shares.

**What the agent still cannot see:** a timeout that a plan catches inside `ebb.http`, if the block made several calls and this one was never sent, or if the HTTP library had already read the whole answer. The docs say to catch it outside the block.
