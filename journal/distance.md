# Tickets across a real network

## The problem

Placement was tuned on loopback. With a delay on the clients' links, the simulator showed replicas idle while most heavy tickets expired. A gate made one
offer at a time, most offers lose the race to another gate, and each loss cost a whole round trip. Clients also assumed 0.4 ms for a part's messages, and began plans that could not finish.

## Options

Simulated peak load, two pairs.

| Option | Loopback | 1 ms round trip | 4 ms | 10 ms, to replicas only |
|---|---|---|---|---|
| One offer for each free core | 0.596 | 0.497 | 0.159 | 0.159 |
| Clients learn each pool's distance; gates keep one round trip of expected work on offer | 0.588 | 0.514 | 0.416 | 0.145 |
| **The same, with three round trips** | 0.602 | 0.560 | 0.394 | 0.126 |

Zones are usually about 1 ms apart, so that column decided.

## What is left

A part takes two round trips, and a plan's first part must win its core before the others ask. At 10 ms that is 40 ms of a 45 ms cutoff, and nothing finishes.
Sending the payload with the ticket would suit such links, and was not built.
