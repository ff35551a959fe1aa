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
