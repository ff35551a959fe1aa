# The Java client

It follows [Python's](agent-and-python-client.md): the agent decides, and the client keeps its latest word. These choices differ, and were made by reasoning.

| Question | Choice | Why |
|---|---|---|
| How does a plan find its scope? | It is an argument. | Thread-local state does not follow a `CompletableFuture`. |
| Who writes to the agent? | A thread of the session's. | A socket with a full buffer blocks, and an interrupt of a request's thread would close a channel for all. |
| Where are futures completed? | On pooled threads, and never on the reader or the timer. | An application's dependent stage may block, which would hold every other reply. |
| What if a plan gives up on a call? | It cannot: [a step can only be joined](a-plan-takes-every-step.md). | Steps were first futures that detected timeouts, which missed several ways of giving up. |
| How are gRPC calls made? | With bytes. | A `Channel` for generated stubs needs grpc-java. |
| How is it built? | With `javac` and `jar`, or Maven. | It has no dependencies to fetch. The Maven build was tested only offline, with Debian's plugins. |
| How does a late result know its hosts? | The agent sends them as calls are answered, in `TRAIL`. | The client's own timer ends a late request, and waiting for the agent's result would pass the cutoff. Python had the same gap. |
