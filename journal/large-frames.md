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

## Every size, with 0.3's figures

A cell is the hop's CPU for a call in µs, and then its median time in ms. The runs alternated with 0.3.

| Size, calls a second | Ebb 0.3 | Through the relay | Straight to the gate | nginx | HAProxy |
|---|---|---|---|---|---|
| 2 KB, 4,000 | 124; 0.65 | 126; 0.65 | | 156; 0.76 | 154; 0.75 |
| 64 KB, 2,000 | 247; 1.1 | 229; 1.1 | | 233; 1.1 | 281; 1.2 |
| 256 KB, 800 | 602; 1.6 | 430; 1.2 | | 500; 1.6 | 620; 1.8 |
| 1 MB, 300 | 1,746; 3.3 | 1,157; 2.7 | 371; 2.3 | 1,331; 3.8 | 1,930; 5.5 |
| 16 MB, 20 | Refused | 14,241; 50 | 3,441; 52 | 17,122; 43 | 24,939; 68 |
| 2 KB with TLS | 142; 0.71 | 149; 0.76 | | 197; 1.2 | 193; 1.0 |
| 64 KB with TLS | 300; 1.2 | 329; 1.4 | | 373; 1.7 | 407; 2.7 |
| 256 KB with TLS | 759; 2.3 | 565; 2.0 | | 827; 3.2 | 1,125; 19 |
| 1 MB with TLS | 2,335; 6.8 | 1,728; 5.0 | 401; 3.4 | 2,445; 11 | Overloaded |
| 16 MB with TLS | Refused | 26,569; 83 | 3,161; 60 | 34,084; 160 | Overloaded |

- Calls of 512 KiB and more go [straight to the gate](../docs/dispatch.md#large-calls) wherever they can, so the command gives that column for them. It is from a second run, in which nginx took 1,456 µs at 1 MB.
- A forwarder that only copies bytes takes 909 µs at 1 MB. So the aim of half of 0.3's CPU through the relay is below this VM's floor.
- With TLS, under 1% of nginx's calls of 2 KB took over 100 ms, and are left out.
- Calls of 2 KB have a p99 of about 2.6 ms. Beside 100 calls of 1 MB a second from the same client it is 3.0 ms, and beside 8 of 16 MB it is 7 to 21 ms (`--clients 1 --gates 2 --client-cores 2-5 --host-cores 14-17 dispatcher:1000:2048:100:1048576`).
