# Large calls through the relay

At 0.3 a call of 1 MB cost the relay about twice what a forwarder that only copies bytes pays. It was copied as the read buffer grew, by protobuf's decoder, by its encoder, and into the socket's backlog.
Small calls waited behind it at each of four queues, and the limit was 4 MiB.

## What was tried

| Question | Chosen | Rejected |
|---|---|---|
| How small frames pass large ones | Pieces of 256 KiB on the same connection, with `TCP_NOTSENT_LOWAT` | A second connection, not built. It needs a handshake to pair the two, and doubles the relay's connections. |
| How to decode without a copy | 100 lines that walk the encoding by reflection, for frames over 16 KiB. The format does not change. | Generated codecs, which the study found to gain little at 2 KB. |
| Whose memory | Pooled blocks, lent to the order. Frames that wait to be written hold the blocks that their bytes lie in. | Fresh memory for each frame. It cannot be misused, but clearing and collecting took a quarter of the relay's profile at 1 MB. |
| How much a header may claim | Nothing. After 16 KiB have arrived, twice the largest body that the peer has ever finished. | Growing only by what has arrived, which copies 1.3 MB for a call of just over 1 MiB. |
| Letting other connections be read | A look at the network after every fourth piece | After every piece: four more system calls for each MB. |

Each step by itself, in µs of the relay's CPU for a call. These are single runs on a busy machine, so differences under a fifth are noise.

| | 64 KB | 256 KB | 1 MB |
|---|---|---|---|
| 0.3, and then pieces in fresh memory | 303, 190 | 823, 449 | 2,364, 1,677 |
| Later: fresh memory, and then pooled blocks | 168, 150 | 366, 259 | 1,295, 1,194 |

Both new builds have the server's heap floor of 32 MiB, which was not measured alone.

Overtaking has a price in the state machines. A gate names the jobs that it still awaits, and both ends ignore the state in a frame that is older than one they have had.

## On a quiet machine

[Speed](../docs/speed.md#large-calls-beside-nginx-and-haproxy) has the table. At 1 MB the relay takes 0.66 of 0.3's CPU, where the aim was half. **What binds is the kernel:** on that VM the forwarder
itself takes 0.52 of 0.3's, and copies in Go are now 2% of the profile. The rest is the kernel's copies, page clearing and wake-ups.

Small calls beside 100 calls of 1 MB a second had a p99 of 2.7 to 3.7 ms, against 2.1 to 2.8 alone and 3.7 to 5.0 through 0.3's relay. The study's 17 ms was on busier cores.
Beside calls of 16 MB it was 8.4, 9.2 and 36.5 ms, and two calls failed in that last run. HAProxy had 18.5 to 23.2.

A call of 16 MB has a median of 50 ms against nginx's 43, since the relay sends nothing on until all has arrived. It must: it binds the call to a gate as late as it can.

## A test that changed twice

The test of four calls of 4 MB beside leases was first given one call of 16 MiB. Under the race detector on a machine with a load of 90, its leases then ran out once: the whole cluster is one process,
and two thirds of its time was in the detector's handling of the large buffers. Under the detector it has its old workload again. A reviewer, a model, asked that the plain build keep the large call, and it does.

## Beside version 0.3

A tester, a model, ran new relays with old gates and clients. An old gate ignores a job that a later one has overtaken, so a third of its large calls were late. Frames now pass each other only
toward a peer that reads pieces, and a call that is handed back for an old gate gets a new id. An old client dropped its connection for replies of over 4 MiB, so each client now states its limit.
