# A gate is told of its interceptors

**Problem.** A review, by a model, noted that a server which follows the guide registers its handlers on the gate without the interceptors that authenticate. The manual warned of it, and nothing checked.

| Option | Verdict |
|---|---|
| Take them from the `grpc.Server` | grpc-go does not show them. |
| Fail in `New` | It would stop a server, and so baseline, over extra work. It would also stop servers with only HTTP handlers, to which no interceptor applies. |
| Panic in `RegisterService` | The same, for gRPC servers alone. |
| **Refuse every gRPC call, and log an error at registration** | **Chosen.** The check is ahead of the handler, so it holds for a hand-written one that ignores interceptors. Plans fail with the cause in their error. |

An empty list does not count as a statement, since a list that was never filled looks the same. `EBB_NO_INTERCEPTORS` lets a program of 0.5 be rebuilt with no change of source. The proxy states none, since its backend runs its own.

**Test:** `TestAGateServesNoGRPCHandlerUntilToldOfItsInterceptors`.
