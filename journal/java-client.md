# The Java client

It follows [Python's](agent-and-python-client.md): the agent decides, and the client keeps its latest word. These choices differ, and were made by reasoning.

| Question | Choice | Why |
|---|---|---|
| How does a plan find its scope? | It is an argument. | Thread-local state does not follow a `CompletableFuture`. |
| Who writes to the agent? | A thread of the session's. | A socket with a full buffer blocks, and an interrupt of a request's thread would close a channel for all. |
| Where are futures completed? | On pooled threads, and never on the reader or the timer. | An application's dependent stage may block, which would hold every other reply. |
| What if a plan gives up on a call? | Its futures, and those derived from them, fail the plan when they are completed from outside. | With `completeOnTimeout`, a plan could use a default while the answer still arrived before it returned. Counting unfinished calls misses that. |
| How are gRPC calls made? | With bytes. | A `Channel` for generated stubs needs grpc-java. |
| How is it built? | With `javac` and `jar`. | It has no dependencies to fetch, and a Maven build could not be tested. |

A timeout on a future from `allOf` is still unseen if every answer arrives before the plan returns, since the JDK makes that future itself.
