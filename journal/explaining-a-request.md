# Explaining one request

A result said how a request ended, but not where its time went or which hosts served it.

| Question | Choice | Rejected |
|---|---|---|
| How does `Result` grow? | One comparable struct, with the hosts in a string. It is zero where there is no cluster. | A slice, or times in every result. Tests written for 0.3 compare whole results with `==`, as two of ours do. |
| How does a client learn hosts' addresses? | The dispatcher sends each about once on a connection. Both ends keep a table of 1,024 slots. | An address in every answer costs each call an allocation. The client's own list has only some of the gates. |
| Which addresses does a frame carry? | All of its gates', or none. | Only the new ones. That was built first, and gave wrong addresses once a small answer could overtake a large one. |
| How do spans get in? | `ebbotel.Do` wraps `ebb.Do`, so the SDK imports no OpenTelemetry. The agent uses the same code. | A hook in `Config`, which every request would pay to check. |
| How does the agent export them? | OpenTelemetry's own SDK and its OTLP exporter for HTTP. Compiling those took 9 s of CPU. | Writing OTLP by hand, with its batching, retries and variables. |

`Queued` is the wait in the dispatcher. A wait inside a gate is not in it.
