# The front ends HTTP/1, and pools the backend's connections

Its use of `net/http` and its second try were [later replaced](front-repeats-nothing.md).

## The problem

The front [paired each caller's connection with one to the backend](front-reads-along.md). A held answer therefore kept a backend connection, and in some servers a worker.
[Four fixes](bugs/bug-grown-pool-keeps-workers.md) closed that connection at one moment or another, and rationed the reconnects that followed. Testers, which are models, then found that:

- a DNS outage of 5 s failed over 900 requests of callers that were already connected, since holds closed their connections;
- plain aiohttp got as little as 3% of its requests enhanced where gRPC got 72%;
- with bodies of 256 KB and no plan at all, p99 was 32 ms against 5.3 directly.

## The design

`net/http` serves the caller. A request borrows a pooled connection until baseline's answer has been read. A hold then owns nothing of the backend's, so nothing has to be closed or rationed.

| Option for the backend's side | Outcome |
|---|---|
| `http.Transport` under `httputil.ReverseProxy` | Not built. A failed dial fails its request although another connection is about to be free. A pool is smaller than its callers' connections were, so a closed listener would fail requests that succeed directly. It also keeps idle connections, and so workers, for callers that close theirs. |
| A pool of our own, with `http.ReadResponse` | Chosen. |

Pooling adds one risk: the backend may close an idle connection as a request is sent, where a busy caller's own connection was never idle. A request on a route has no side effects, so it is sent once more.
Only once, since a request that crashes a worker would otherwise crash them all. This also replaces the code that learned after which refusals a backend closes.

`net/http` answers 400 to a control byte in any header, and a bad `Ebb-User` must not fail a request. So the connection gives `net/http` a line at a time, and masks such bytes. That also shows when a request is pipelined.

Given up: headers' spelling and order, chunk extensions, a backend's own answer to `Expect`, and protocols that do not begin as HTTP.

## Results

`bench/cases/http1-callers-get-fewer-plans`, old and new in turn, three times each. Cells are the share enhanced; the holdout is 15%.

| | gRPC | aiohttp | requests |
|---|---|---|---|
| 0.3 | 85, 80, 84 | 1, 1, 1 | 1, 1, 1 |
| Now | 84, 84, 85 | 85, 85, 86 | 85, 86, 85 |

That case is built to be hard on the old design: it has a health check each second, and connections that take 60 ms to set up. Four DNS outages failed no request.
The cases of the earlier fixes hold unchanged, in one run each: `grown-pool-keeps-workers`, `slow-setup-reconnect-storm` and `stall-makes-pool-look-kept`.

`BenchmarkFrontOverhead -front-before`, which interleaves single requests, on three cores. One run of 1,500 requests. Cells are µs added to the median / the whole p99.

| | HTTP/1, 1 KiB | gRPC, 1 KiB | HTTP/1, 256 KiB | gRPC, 256 KiB |
|---|---|---|---|---|
| Direct | 0 / 362 | 0 / 495 | 0 / 2,241 | 0 / 1,833 |
| 0.3 | 205 / 944 | 201 / 1,098 | 466 / 3,656 | 787 / 3,859 |
| Now | 249 / 1,024 | 179 / 1,164 | 324 / 2,659 | 342 / 2,412 |

Three later runs of the final code, on a slower and shared VM, gave these ranges:

| | HTTP/1, 1 KiB | gRPC, 1 KiB | HTTP/1, 256 KiB | gRPC, 256 KiB |
|---|---|---|---|---|
| Direct | 0 / 670–743 | 0 / 914–1,172 | 0 / 2,835–4,474 | 0 / 2,075–3,252 |
| 0.3 | 280–305 / 1,504–1,662 | 331–389 / 1,757–2,492 | 614–768 / 5,851–6,811 | 1,078–1,581 / 5,854–8,290 |
| Now | 422–449 / 1,648–1,756 | 347–417 / 1,626–2,253 | 475–617 / 5,455–5,863 | 461–701 / 3,138–5,050 |

That output did not name each line's protocol, which was told by its direct time. So a small HTTP/1 request is 45 to 145 µs slower than it was. The gRPC columns show what the buffers gain by themselves, since nothing else changed there: bodies are pooled and sized from their stated length, and reads are 128 KiB and not 16.
A body that a plan has begun to read is left to the collector, since the plan may outlive its request.

The raw system calls that avoided waking the runtime's monitor thread were then removed. In three runs on three busy cores, the front without them was 27 to 42 µs quicker over HTTP/1, and within 15 µs over gRPC.
They had gained 25 to 50 µs on 22 idle cores, which was not measured again.

## The pool's rules

No request is ever sent twice. The front keeps at most one idle backend connection for each caller's connection. A hold closes neither, and meanwhile other callers may use the backend's.

| Situation | What the front does |
|---|---|
| A caller has no idle backend connection | A request on a route, a `GET` or a `HEAD` borrows another caller's, if its last answer was 2xx. Any other request uses only a connection that has never been shared. |
| Dials fail | A request waits up to 5 s for any connection that still works. If there is none, it fails at once. |
| The backend closes an idle connection, as during a hold | It dials for the caller's next request. The caller keeps its connection. |
| The backend closes a connection without answering | It closes the caller's in the same way, so the caller's own rule for retries applies. |
| The backend may be about to close | It uses that connection only if a dial fails. This applies within half a second of a `Keep-Alive` timeout, when a hold has brought the idle time to a whole second, and to a request with side effects after an answer that was not 2xx. |
| The backend's name cannot be looked up | It dials the address that last worked. |
| Callers dial for each call | It closes the backend's connection as soon as baseline's answer is read, since an idle one occupies a worker in some servers. |
| A request is pipelined behind a hold | The hold ends. |
| `Upgrade` or `CONNECT`, as for a WebSocket | Bytes are copied both ways on a connection of their own. If the backend declines, the connection ends with its answer, and a request pipelined behind it is not sent. The front itself declines an upgrade to `h2c`. |
