# Spreading the news of lost gates

## The problem

A gate is connected to one relay, and its clients to all of them. News must cross in milliseconds, also during an election, and the death of a relay must not look like the death of its gates.

## Options

These were weighed by arithmetic for 600 replicas and 50 relays. Only the last was built.

| Option | Cost |
|---|---|
| Every replica sends heartbeats to every relay | 1.5 million messages a second |
| The leader owns the list | No news during an election, and a new leader starts blind |
| **Relays repeat their own gates' records each second, through every controller; records merge by version and lapse after 6 s** | Each controller repeats 3,000 records a second to each relay |

Nothing is cleaned up when a relay dies: its gates turn up at another with a higher session number, long before their records lapse. A gate that gives up on a relay says so before closing, or the close would read as its death.
In `ebb lab swarm`, killing or freezing a relay under 10,000 clients took no gate out of any client's use in five tries out of six.
In the sixth, on a busy machine, clients dropped about one of their 104 gates each, probably for late heartbeats; attempts did not dip.

Relays reach controllers on gRPC streams, and not in the frames that peers use. There are only tens of them, and a controller then needs one port.

## Subsets

A client takes 20 neighbours on a ring, starting at a rank and not at a hash, so every gate has the same share of clients: all of 600 were within 20% of the mean, with 10,000 clients.
A lost gate keeps its place for 6 s. Refilling at once would have sent every client to dial the next replicas to die.

## What failed

- A view carries only what changed. The fault test replayed one, and a client kept an old list for good. TCP does not replay, but the promise says that replay is harmless, so grants are now numbered.
- The target was 99% of clients within 100 ms. With 10,000 clients, killed replicas meet it (88, 100 and 90 ms in three runs) and frozen ones do not (139, 142 and 169 ms).
  Those runs were of three versions: cheaper pushes, a silence of 60 ms in place of 70, and paced pushes moved nothing beyond the noise. We did not find where the rest of the time goes.

## A stall taken for a false alarm

`mass-stall` shed in 118 ms on the real rig, with a silence of 60 ms. We looked for a slow hop, and there was none: in the raw rows every stall was shed within 68 ms, except the last of three short ones in each run.
Two stalls of 200 ms had counted as false alarms and doubled the silence allowed, which could not have hidden either. Now only a silence that doubling would have covered counts, so a replica whose heartbeats are merely late gains patience as before.
In one real run of 19 s, five such stalls 1.2 s apart were shed in 50 to 72 ms, and no healthy replica was dropped.

A reset took up to 11 ms, and no client heard for the first 4.4. Linux frees a killed process's memory before it closes its sockets: a small test process took 1.4 ms to close, 6.6 ms with 32 MB and 39 ms with 256 MB.
The lab let replicas pile up 64 MB of garbage, to spare a baseline that they do not have. With 8 MB, ten resets in that run were shed in 5.6 to 7.6 ms. That changes the lab and not Ebb:
a large model server's death shows by its missing heartbeats first.

## News at 100,000 clients

The target of 100 ms is missed. Each row is one run of `ebb lab swarm --steps reclaim` on one 32-core VM, at `--clients 100000 --relays 13` unless it says otherwise.

| Design | p50, p99, ms |
|---|---|
| Paced pushes, and relays' heartbeats | 257, 897 |
| Clients keep their gates in flat lists (with a profiler running) | 282, 784 |
| And publish once for all the grants that are waiting | 308, 839 |
| **And renew a tenth less often** | 185, 447 |
| That, with every process's garbage collector off | 185, 358 |
| Collector off, and passes 60 ms apart in place of 25 | 163, 388 |
| 24,000 clients on 3 relays | 54, 187 |
| 20,000 clients on 12 relays | 62, 126 |
| 10,000 clients on 7 relays | 38, 83 |

The limit is the machine. Clients and relays use 24 of its cores before anything fails, and in the profile of a reclaim socket writes alone were 46% of the relays' time. Collecting the heap that 5,000 clients share was 23% of the clients'.
The rows at 100,000 differ by little more than runs do, so no design is shown to be quicker; fewer passes were not. Few large relays were slower than many small ones, so keep to 2,000 peers a relay.
Whether that meets the target with clients on machines of their own was not measured. Not built: sending only the ids that remain, and one frame for all the clients of a machine.

## The control plane before version 0.1

`ebb lab swarm` runs three controllers, the relays, and real client and gate sessions on one machine: here a 32-core AMD EPYC VM, on loopback, without TLS.
Clients decide and report 180,000 requests a second, and no extra work is done. There are 3,000 gates, 600 of them replicas with heartbeats. Each figure is from one run, with `--steady` at 1 to 6 s.
**They are from before version 0.1.** Relays then did no dispatching, and their heartbeats to clients were slower or absent. [Speed](../docs/speed.md#the-dispatcher) has what dispatching adds.

| | `ebb lab swarm` (10,000 clients, 7 relays) | `--clients 100000 --relays 13` |
|---|---|---|
| Leader | 0.18 cores, 70 MB | 0.19 cores, 71 MB |
| Relays, per 10,000 peers | 2.7 cores, 480 MB | 1.04 cores, 290 MB |
| From a cold start until all hold leases | 0.5 s | 6.4 s |
| All replicas killed: news p50, p99 | 38 ms, 83 ms | 185 ms, 450 ms |
| All replicas frozen: news p50, p99 | 88 ms, 150 ms | not measured |
| Leader killed: until every relay has renewed | 0.44 s | not measured |
| Relay frozen: until its last client has renewed at another | 0.89 s | 2.4 s, just after a mass reclaim |
| Controllers killed: until the last lease ends | 4.4 s | not measured |
| Whole control plane restarted: until all hold leases; overshoot | 1.0 s; 1.02 | 7.6 s; 1.13 |

- A relay's CPU goes on waking for each message: 42 µs on a relay of 8,000 peers, and 64 µs on one of 2,000 (`--clients 30000`). At 10,000 clients most messages are the replicas' heartbeats.
- Through the loss of a relay under 10,000 clients, the share of requests attempting extra work stayed at 35 to 36%.
- News p99 is under 100 ms only up to about 10,000 clients on this machine: with `--clients 20000` it is 126 ms. At 100,000 it has [varied from 450 to 900 ms](news-without-a-leader.md#news-at-100000-clients).
- The 100,000 clients take 14 of the machine's cores, and their relays 10, when nothing is happening, and all of them during a push, so the figures for news at that size are mostly of the machine.
  The restart at that size shared the machine with other work, and leases had already lapsed for want of CPU before it. Give controllers and relays cores of their own.

## Pushes and failover in 0.4

The loss of a gate that clients were told of is pushed to the cell's clients, and any loss to all clients if the pool has shrunk by 5%. A gate that comes back is pushed too, if the relay is not busy pushing.
A relay may push 8 times to each client and then once a second; beyond that, news goes with the renewals. After the fourth, the gap between pushes doubles, up to 100 ms, so that a loss spread over 200 ms is still pushed to its end.

| Failure | The peer moves |
|---|---|
| The connection closes | Within 50 ms |
| No answer | 300 ms after a renewal, or 1 s for a client of a relay with over 1,000 clients. Longer after slow answers, or timeouts on connections under 4 s old, and never while frames lie unread in its own socket |
| No frame at all from such a large relay, which sends a heartbeat after 500 ms of quiet | 800 ms after the last one. Longer if it has lately been slow |
| The relay answers, but cannot reach the leader | When the lease falls under 2.2 s, again after 1 s if there is a third relay, and then every 2 to 6 s until a relay has one to give. From the third move on, a client first waits up to 70 s for the answers to its records |
| The relay answers, but cannot reach the ledger | At the first failed record after 5 to 10 s of failures, so 8 to 14 s after the last acknowledgement. The wait doubles with each such move, up to 1 to 2 minutes, until a record gets through. A relay also says so in its first grant. The client then passes over up to two more such relays, or turns straight back if it has only returned to its first |

## When a client or gate leaves its relay

| Failure | When the peer fails over |
|---|---|
| The connection closes | Within 50 ms |
| The relay does not answer | 300 ms after a renewal, or within about a second on a relay with over 1,000 clients. Both grow after slow answers. |
| It cannot reach the leader | When the lease has under 2.2 s left, and then with a backoff of up to 6 s. From the third move, a client first waits up to 70 s for its records' answers. |
| It cannot reach the ledger | 8 to 14 s after the last acknowledgement, and then with a backoff of up to 2 minutes |
