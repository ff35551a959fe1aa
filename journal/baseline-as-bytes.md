# The proxy passes baseline through as bytes

## Problem

The proxy carried baseline with net/http's reverse proxy. Comparing direct with proxied traffic showed that baseline could tell: full-duplex requests were cut short, calls failed
when a gRPC backend limited its streams or retired a connection, and 250 cancelled streams starved the next call. Each had its own cause, which suggested that more were to come.

## Options

All four are in `bench/passthrough`. `internal/host/conduit/difftest` has 34 cases over HTTP/1, HTTP/2, gRPC and raw sockets, each played directly and through the design.
Times are three runs of one 1 KiB request at a time, with caller, proxy and backend on one core of a busy 32-core AMD EPYC VM. Direct took 41 to 48 µs in HTTP/1, and 61 to 70 in HTTP/2.

```sh
go test -C bench ./passthrough -run Tell -differ -parallel 64
go test -C bench ./passthrough -run '^$' -bench . -cpu 1 -count 3
```

| Option | Cases in which an end can tell | HTTP/1, µs | HTTP/2, µs | Counts calls |
|---|---|---|---|---|
| `reverse`: the reverse proxy | 21 | 114 to 131 | 193 to 207 | yes, and idle streams too |
| `mended`: with full duplex, cancellation and no stream limit | 17 | 102 to 106 | 189 to 221 | the same |
| `blind`: `io.Copy` each way | 1, a reset that it turns into a clean end | 55 to 72 | 75 to 103 | no |
| `conduit`: copy, and read along | 0 | 51 to 53 | 75 to 84 | yes |

Eight of each reverse proxy's cases are the raw ones, which ask for the very same bytes. Without those they fail 13 and 9 of 26.

## Choice

Copy and read along. Reading along costs less than the noise. The copy does not wait for the parser: all that has arrived is passed on before each read, so a parser that is wrong miscounts and harms no call.
A fuzz test holds it to that.

## What follows from it

- **Ebb's headers are the one exception.** A backend may trust `Ebb-Extra`, so a caller's must not reach it. In HTTP/2, dropping a header puts the two compression tables out of step.
  So a connection's header blocks pass untouched until it sends such a header, and are written anew from then on.
- **Cancellation now reaches the backend**, and HTTP/2 then gives no sign of when the work ends. A cancelled call counts for as long again as calls usually take. Extra work still [holds its slot](proxy-holds-slots.md).
- **Calls are counted by their traffic.** Leaving out the health service by name would have fixed one stream and no other. The 500 ms after which a silent stream is idle is a judgment, not a measurement.
- **The proxy no longer translates** HTTP/2 for a backend that speaks only HTTP/1.

## What failed

Mending made one case worse. Told to respect the backend's stream limit, net/http's client hung in the case with that limit until the calls timed out.
The unmended proxy passes that case and the one with retired connections, which make under 2,000 calls between them. It failed only in runs of several seconds.

## What the proxy cannot parse

The caller's `Ebb-*` headers are taken out. What the proxy cannot read passes unchanged: another protocol, malformed HTTP, or more headers than common servers take (a line of just over 1 MiB, or an HTTP/2 block of 17 MiB).
In HTTP/1 that it cannot read, a line like an `Ebb-*` header resets the connection. So does such a block on an HTTP/2 connection that has already had one. A backend that reads a body as a request must grant nothing for `Ebb-Extra`.
