# Large calls go straight to the gate

Even [with no copies](large-frames.md), a call of 1 MB costs the relay over a millisecond, and its bytes cross the network twice.

## The design

The grant is the job itself, encoded without its call and sealed with a key that the gate made for that dispatcher's connection. The gate treats it as a job from that connection. So the rules that
already hold for jobs need no second version: the deadline is on the gate's clock, an id is taken once, a cancelled id is never taken, and the loss of the connection ends every grant.

Two other designs were considered and not built. If the dispatcher sent the job and the client sent the bytes, the gate would have to hold whichever came first, with a timeout and a limit for each.
If the gate pulled the bytes, that would add a whole round trip; the earlier study measured it as slower below 1 MB.

A client hands the call back to the dispatcher unless its connection to the gate is known to work. The gate acknowledges each frame, so a silent path costs about 0.3 s of that gate's large calls.
While every gate that it has tried has failed, a client withholds nothing.

## The threshold

`bench/dispatcher --length 1500ms --answer 512`, on a quiet 32-core VM over loopback, alternating a build without this and one with the threshold at 32 KiB. Medians of three runs, relayed and then direct:

| Size | Relay's CPU, µs | Client's CPU, µs | CPU of all three, µs | Median, ms |
|---|---|---|---|---|
| 2 KB, never direct | 134, 132 | 321, 315 | 731, 709 | 0.72, 0.71 |
| 64 KB | 213, 171 | 578, 761 | 1,233, 1,476 | 1.08, 1.26 |
| 128 KB | 293, 183 | 635, 828 | 1,525, 1,665 | 1.22, 1.24 |
| 256 KB | 404, 225 | 942, 1,173 | 1,979, 2,128 | 1.25, 1.28 |
| 512 KB | 605, 277 | 1,433, 1,808 | 2,953, 3,166 | 1.67, 1.65 |
| 1 MB | 1,194, 371 | 2,237, 2,872 | 5,201, 5,224 | 2.88, 2.27 |
| 1 MB, TLS | 1,882, 401 | 2,833, 3,441 | 6,730, 6,758 | 5.19, 3.44 |

**It saves no CPU in all.** Clients and gates pay what the relay saves, at least over 768 connections that are each seldom used. The gains are the relay's bandwidth, and time from 512 KB on.
Front ends' CPU is the dearer, so the threshold is where time breaks even. Distance would raise it, since a grant adds half a round trip. No run had a real network.

The simulator still sends every call through the relay.

## A bug that a review found

A call that was handed back was matched by its job's id, and ids begin again when a gate reconnects. A slow hand-back could so become another part's call, and its answer that part's. A reviewer, a model,
showed it in the dispatcher's test rig. The hand-back now names its part and step.
