# Python served a plan in part, and lost outcomes at an exit

## A timeout caught inside `ebb.http`

The block gave out a base URL, so Ebb did not know how many calls the plan meant to make. One that timed out unsent, or after its library had read the answer, left no trace.

| Option | Outcome |
|---|---|
| A URL that works once | A block whose second call is never sent still looks whole. |
| A URL for each call, inside the block | It counts calls, but still misses a timeout that is caught after the answer was read. |
| Ebb calls the library's function itself | Chosen. There is no block to put a `try` in. |

Four libraries each made 400 requests on a real cluster, with three calls a plan, and a fifth of those under a timeout of 0.1 to 6 ms that the plan caught. They were requests, httpx with and without asyncio, and aiohttp. Of 892 enhanced replies none was partial, and 474 plans failed.
A function of the user's that hides its own error can still mislead Ebb, as one given to Go's `ebb.Read` can.

Two more of the kind were found by reading. Under asyncio, a call that was cancelled before its first turn was never counted, so steps now count from when they are made. And redis-py had the same gaps as [go-redis](bug-store-adapters-miss-calls.md) for subscriptions and handshakes. Its cluster client has no single pool, so the second remains there.

## An exit with no agent

| Option | Outcome |
|---|---|
| Wait for the agent | A server starts no new worker meanwhile. |
| Leave a process behind that keeps trying | Recycled workers would pile them up, and a container's end kills them. |
| A file that the agent reads | The agent often has another user, or another container's file system. |
| A file that any later client sends | Chosen. An outcome counts once, so two processes may send the same file. |

The old test wanted a connection with no later process, which only the second option gives. Its replacement starts one, and checks the outcome itself.
