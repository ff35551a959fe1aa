# The proxy holds a slot until the backend answers

## Problem

A caller gives up at its cutoff. An ordinary reverse proxy then cancels the backend's request and counts the slot as free. A model server that ignores cancellation is still
working on it, so the gate admits more than the backend has room for, and does so just when the backend is slow.

## Options

Both were built, on the same gate, in `bench/slots`. The backend has 4 workers and takes 15 ms a call. It pauses for 1 s in every 5 s. There are 24 callers, with a baseline of 40 to 60 ms.
Three runs of 20 s each, on a 32-core AMD EPYC VM that was also running builds (`go run -C bench ./slots hold`, or `release`):

| Option | Enhanced replies a second | Most calls in the backend |
|---|---|---|
| Hold the slot until the backend answers | 170, 167, 170 | 4, 4, 4 |
| Free it when the caller gives up | 186, 186, 180 | 42, 40, 43 |

## Choice

Hold. The guess was that holding would also harvest more, since a freed slot only queues new work behind dead work. It harvests 8% less here, and the cause was not found. One candidate is
that calls of a whole second inflate the learned cost.

It is still the only option that bounds the backend's queue. With `--baseline`, baseline waits in that queue: 40 dead calls are 150 ms at this backend's rate, which would break the latency promise.
The gate's own back-off did not prevent that.

## What follows from it

- No deadline is passed to a gRPC backend. grpc-go would end the call at the deadline on the proxy's side, and free the slot.
- A backend that never answers would keep its slots for ever. After `--timeout` it is taken for hung, withdrawn and warmed up again.
- A failed call brings a health probe forward, and does not withdraw the backend by itself. Otherwise one request that crashes a handler would take replicas out, one after another.
- An HTTP answer of 429 or 5xx is an error, not a response. As a response it would count as work delivered, and a replica that fails at once would look like the fastest.

## Hung calls and warm-ups, in detail

| Event | What the proxy does |
|---|---|
| It starts | Offers nothing until the backend is healthy and `--warmup-count` (20) warm-up calls have succeeded. They take the slots that extra work could, and wait while the local switch is off, `ebb stop` is in force, the proxy has no lease or [extra work is backing off](../docs/proxy.md#backoff). Probes go on meanwhile. Only a lease tells of a stop, and readiness waits up to 3 s for the first. `ebb stop --wait` waits for warm-up calls that have begun. |
| A call takes over `--timeout` (30 s) | Takes the backend for hung: fails the call, withdraws and warms up again. With `--baseline` or `--keep-free`, the slot stays taken until the backend answers or closes the connection, and counts as baseline's in the metrics. `ebb stop --wait` waits for it, and names this proxy. Restart the backend to end it. Otherwise, and with `--baseline` until it is first ready or has a baseline call, the proxy hangs up and frees it. |
| It is restarted while calls are hung | With `--baseline` or `--keep-free`, keeps a slot for each call that the backend holds without its caller, until the backend closes it. A call is also noted in `/dev/shm` while it is overdue: past twice the slowest recent call, and a hundredth of `--timeout`. If the backend has closed such a call already, as uvicorn, Node and gRPC do, it keeps its slot until the backend is restarted or that file is removed. `ebb stop --wait` waits as long for a call that was noted. This needs Linux and a backend on loopback, and a proxy that is killed has not noted younger calls. **In those cases restart the backend too**, or extra work may take baseline's workers. |

A failed first warm-up keeps `/readyz` failing for a minute if no other can run. After that, until one can, readiness goes by `--health` alone, unless a warm-up call is still hanging. With `--baseline` or `--keep-free` it does so for good, if the proxy was ready before any warm-up had failed. So have `--health` fail while the model is not loaded.
