# Judging real fleets

## The problem

The oracle and the checker knew one pool of serving hosts, one service and one kind of feature host. A system that hurt one zone of three, or another service on the same store, would have passed.
The old scenarios had to keep their values, because every earlier result is measured against them.

## The oracle

Its program had three shared limits and one for each shard. It is now a list of limits, and blocks of requests that each name four of them. A block is one shard of one zone.

| Choice | Why |
|---|---|
| With a fan-out, a zone is one block, whose feature limit is its tightest shard times the number of shards. | Every request loads all shards alike, so the other rows can never bind. |
| A batch's fixed cost is charged by the request, not by its size. | The cheaper place for a deep plan's light stage then depends on the request's size. The solver used to choose one place for all requests, and now keeps both unless one is never dearer. |
| A ramp in cost is taken in steps of 10 ms. | Each distinct cost is a menu that every round prices. An exact ramp would make one for each request. Not built. |
| A neighbor takes capacity, but does not lengthen the critical path. | A request may miss every taken millisecond. Where there is a choice, the oracle takes the larger value. |

One simulated pair of each of the 15 earlier scenarios, recorded by version 0.3, was judged by the old and the new checker. Harvests, checks and latency tests were equal in all 12 printed digits.

## The checker

Slices used to be masks over all requests, so each slice cost a pass over the whole run for every window. A slice is now a compact copy with its own windows.
That also lets another service's requests be a slice, and lets a window grow without knowing the other requests. It doubles the memory kept for a pair with zones.

- **Widening** is the same in every pair, in steps of 10 ms at both ends, until the pairs hold 1,000 requests together. A window in a dead zone grows until it reaches the zone's last or next requests.
- **An injected failure of another service counts with the time that it took.** As an infinite latency, ten seconds of them would make the control's p99 infinite for the whole run, and no harm could then fail that gate.
- **A request belongs to a group of hosts if either half used one.** By one half alone, a system could route its slow requests out of the slice.
- **A check on bytes fails if no bytes were logged.** Otherwise a run that logs nothing would meet every limit.

## Requests inside a dying zone

Requests inside a killed front end are counted apart for the failure gate, but are infinitely slow for the latency gates, as before. That never mattered while few clients died at once.
In a lost zone's own slice they are about the mean latency divided by the time from the window's start to the crash. For the window that starts about 2 s before it, that is close to 1%.
Extra work lengthens the mean latency by about a quarter, so this window can be under 1% in the control and over it in the treated half, although no reply was slow.

Leaving those requests out would settle it, and would loosen the gate. They were left in. So `zone-loss` can be inconclusive, or rarely broken, for the known exception to the failure promise alone.
