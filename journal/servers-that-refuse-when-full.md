# Servers that refuse when they are full

**Problem.** A tester, which is a model, put the proxy before a server that takes 8 calls and answers 503 past that. Baseline had 8 callers, so it always fit. With extra work, 9 of 9,214 requests failed.
The proxy assumed that a displaced call waits in the backend, and allowed that for one call in 200.

| Option | Verdict |
|---|---|
| Rest extra work for longer after a refusal | Every lesson costs a failed request, and a burst can always be larger than the last. Not built. |
| Cancel the extra call | Model servers ignore cancellation, so the slot stays taken. Not built. |
| Hold the displaced call until a slot is free | **Chosen.** The proxy supplies the queue that the server lacks, for exactly the calls that would have had a slot. It needs no knowledge of the protocol's statuses, and the wait was already rationed. |
| Send a refused call again | **Chosen for HTTP/1**, where a count of calls is not enough: `uvicorn --limit-concurrency` counts idle connections too. |
| The same for HTTP/2 | The proxy copies frames. To hide a refusal it would have to own the stream ids, both compression tables and flow control. Instead one refusal lowers the limit, which matters only if `--slots` is above the server's own. |

Probes and warm-up calls take slots in the same way, and so does extra work in a Go gate with `Slots`.

**Details that the first sketch lacked.**

- A call that has waited ends later than it would have, and can displace the next in turn. So it counts like extra work, and no extra call starts until it is over.
- Servers often answer first and free the slot afterwards. An extra call keeps its slot for 2 ms after its answer.
- Holding one HTTP/2 stream holds its connection, including the bodies of earlier calls. With a hung extra call nothing would move, so after a second the proxy stops counting the calls that it waited for.

**On real servers**, with 8 callers of baseline, one run each:

| Backend | Refused under 0.3 | Refused now |
|---|---|---|
| The tester's, for 80 s | 9 of 9,214 | 0 of 13,098 |
| `uvicorn --limit-concurrency 10`, for 50 s | 10 of 8,042 | 0 of 8,022 |
| grpcio with `maximum_concurrent_rpcs=8`, for 50 s | 5 of 7,649 | 0 of 7,647 |

**Cost.** Each HTTP/1 request is copied once more. These are whole calls through the proxy in µs, one at a time, over three alternated runs of a second on 3 cores of a busy VM:

| Body | Median under 0.3 | Median now | p99 under 0.3 | p99 now |
|---|---|---|---|---|
| 1 KiB | 232 to 247 | 232 to 265 | 460 to 482 | 445 to 520 |
| 256 KiB | 391 to 414 | 412 to 459 | 718 to 1,115 | 750 to 1,536 |
| 4 MiB | 2,950 to 3,126 | 2,839 to 3,425 | 4,719 to 5,881 | 4,733 to 7,902 |

The first version kept the copy in one pooled buffer that grew. At 4 MiB its p99 was 11 to 24 ms, so it now uses pooled chunks.

**Tests.** `internal/host/admission`, `refusals_test.go` in `internal/host/proxy`, and `TestAdmitWaitsForTheSlotThatExtraWorkHas`.
