# Servers that refuse when they are full

The proxy [no longer holds calls](proxy-never-holds.md). A Go gate with `Slots` still does.

**Problem.** A tester, which is a model, put the proxy before a server that takes 8 calls and answers 503 past that. Baseline had 8 callers, so it always fit. With extra work, 9 of 9,214 requests failed.
The proxy assumed that a displaced call waits in the backend, and allowed that for one call in 200.

| Option | Verdict |
|---|---|
| Rest extra work for longer after a refusal | Every lesson costs a failed request, and a burst can always be larger than the last. Not built. |
| Cancel the extra call | Model servers ignore cancellation, so the slot stays taken. Not built. |
| Hold the displaced call until a slot is free | **Chosen.** The proxy supplies the queue that the server lacks, for exactly the calls that would have had a slot. It needs no knowledge of the protocol's statuses, and the wait was already rationed. |
| Send a refused call again | Built for HTTP/1, since `uvicorn --limit-concurrency` counts idle connections too, and **removed**. A tester's handler worked for 0.6 s and then answered 503. A probe always overlapped it, so each POST ran four times. No narrower trigger is safe: a status never proves that the call did not run. |
| The same for HTTP/2 | The proxy copies frames. To hide a refusal it would have to own the stream ids, both compression tables and flow control. Instead one refusal lowers the limit, which matters only if `--slots` is above the server's own. |

Probes and warm-up calls take slots in the same way, and so does extra work in a Go gate with `Slots`.

**Details that the first sketch lacked.**

- A call that has waited ends later than it would have, and can displace the next in turn. So it counts like extra work, and no extra call starts until it is over.
- Servers often answer first and free the slot afterwards. An extra call keeps its slot for 2 ms after its answer.
- With a hung extra call nothing would move, so after a second the proxy stops counting the calls that it waited for.
- Holding one HTTP/2 stream at first held its whole connection. A tester showed that this deadlocks: the call waits for earlier ones whose bodies are behind it. Before a server with an ordinary queue, 156 of 240 calls of 600 KB missed a deadline of 800 ms.
  Now the proxy reads on, lets earlier calls' frames overtake, and counts the calls behind the held one. Held data uses up the shared flow-control window, so the hold ends if that runs low while an earlier request is unfinished. Ending it at a fixed 16 KiB got 1 of 60 calls refused by grpcio, whose window is far larger.
  Never holding beside an unfinished request would be simpler, but grpc-go sends a burst's headers before its bodies, so no burst would be protected.

**On real servers**, with 8 callers of baseline, one run each, while refused calls were still sent again:

| Backend | Refused under 0.3 | Refused now |
|---|---|---|
| The tester's, for 80 s | 9 of 9,214 | 0 of 13,098 |
| `uvicorn --limit-concurrency 10`, for 50 s | 10 of 8,042 | 0 of 8,022 |
| grpcio with `maximum_concurrent_rpcs=8`, for 50 s | 5 of 7,649 | 0 of 7,647 |

Without resending, `uvicorn --limit-concurrency 10` refuses 12 of 9,948 with 8 callers, and 0 of 6,686 with 6. nginx's `limit_conn` refuses 0 of 9,507. Four grpcio processes that take 4 calls each, with `--slots 16`, refuse 1 or 2 of 6,300.
Lowering the limit after an HTTP/1 refusal was tried in those runs and dropped. It did not help uvicorn, and one 429 of an application's own would have made baseline wait beside free slots for good.

## Counting connections

A server that counts connections must close the one that it refuses, or it would gain nothing. So a 429 or 503 with `Connection: close`, while Ebb's own calls take the connections past `--slots`, now sets a limit on connections.
Extra work comes on top of baseline's connections, so it usually meets that refusal first. An application's own 503 can set the limit wrongly. So after 30 s one call a second goes over it while baseline waits, and 20 that pass lift it.

These are runs of 60 s against `uvicorn --limit-concurrency 10`, with 8 callers and `--slots 8`, on a busy machine. Each had 9,000 to 9,900 requests.

| Design | Refused | Enhanced |
|---|---|---|
| Calls only | 12, 12, 10 | 829, 899, 939 |
| Connections too, with a trial every second, and probes that never wait | 1, 1, 1 | 193, 132, 138 |
| **Trials from 30 s after a refusal, and probes that wait for the last connection** | 0, 0, 0 | 204, 290, 1,490 |

It costs harvest on such a server, which has room for one extra call. A held call counts as a wait, and waits rest extra work.

## What no design removes

Take two servers, one with a limit under `--slots` and one with none. They answer alike until a call arrives at that limit, so the proxy must treat that call alike for both. If it sends the call, the first server refuses it, and it cannot be sent again.
If it holds every call that would set a new record, it delays baseline behind extra work on every ordinary server, which the latency promise forbids. Even that fails where several processes share a port:
the kernel picks one for each connection, so no total that has passed once proves that it will pass again. Only the operator knows that limit, and `--slots` is where to state it. `TestABackendThatIsFullBelowItsSlotsRefusesNoBaseline` shows the first refusal.

**Tests.** `internal/host/admission`, `refusals_test.go` and `connections_test.go` in `internal/host/proxy`, and `TestAdmitWaitsForTheSlotThatExtraWorkHas`.

## The rules that resulted

| Case | What the proxy does |
|---|---|
| Extra work, a warm-up call or a probe has the slot that a baseline call would have had | Holds the call until a slot is free. If none is after a second, or twice the slowest recent extra call, it sends the call anyway. |
| The held call shares an HTTP/2 connection | Lets the data of earlier calls overtake it. It sends the call at once if holding it could delay one that need not wait, as when held data uses up the connection's flow-control window while an earlier request is still being sent. A full server may then refuse it. |
| A call is still refused beside one of them | Passes the refusal on. It never sends a call twice, since the server may have run it. Over HTTP/2 and gRPC, it then holds calls at that lower limit. |
| An HTTP/1 server refuses a call and closes its connection, while those calls take its connections past `--slots` | Takes it to count idle connections too, as `uvicorn --limit-concurrency` does. It keeps extra work under that many connections, and holds baseline while extra work has the last one. It tests the limit again after 30 s. |
