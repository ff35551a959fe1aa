# A transport of our own for extra work

## The problem

Placement by tickets sends about ten small messages for each part, and each is handled at baseline's priority. On the first rough rig, unary gRPC calls alone ate a quarter of the reserved
hosts' spare CPU. Extra work also must not share a connection with baseline, or ever block on a full buffer.

## Options

`go test ./lane -run '^$' -bench Call -cpu 1`: 2 KB out, both ends on one processor, so the time is the CPU of both. Two runs each.

| Option | A call | Allocations |
|---|---|---|
| grpc-go, unary | 49 and 58 µs | 139 |
| **One frame a call, written by the caller's goroutine** | 27 and 27 µs | 23 |

A gRPC stream was not measured again; earlier it cost half of a unary call, and its sends block when the peer stops reading.

Lanes keep gRPC's generated stubs, status codes and metadata, so a plan's code is ordinary. They give up streams, interceptors and call options.
The loser is still there for baseline: `ebb lab run --transport grpc`.

## Not blocking

The first idea was a writer goroutine for each connection. On a host with one P, that goroutine may wait behind a whole baseline call, so it was not built. Instead the caller
tries one non-blocking write, and only the remainder goes to a goroutine. Doing that beneath TLS makes it hold for both.

## Wrong guess

We expected a gain of five times, from the earlier figures of 240 µs for gRPC. It is two. Most of what is left is the kernel's loopback path.

## Lanternfeed's baseline on lanes

| A baseline request's three calls with no burn, both ends on one core | CPU | Allocations |
|---|---|---|
| lanes | 141 µs | 92 |
| grpc-go | 269 µs | 456 |

`go test ./lanternfeed -run - -bench Request -cpu 1`, on a 32-core AMD EPYC VM, with version 0.1.
