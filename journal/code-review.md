# Reading the code against what it rests on

## Problem

The tests check what their authors thought of. A wrong belief about a library or the kernel passes them all, since the test shares it.
So a model that wrote none of the code read the SDK, the gate, the control plane, the storage and the commands, following one request, one lease
and one record. It did not read the lab's checker, oracle, rig or simulator.

## What was checked against what

"Source" means that the library's code was opened. The rest was checked against its documented contract, from memory of it.

| Rests on | Checked | Result |
|---|---|---|
| etcd's Raft | With asynchronous writes, votes and acknowledgements leave only after the sync. Compaction stays behind what is flushed. Snapshots and roster changes keep their order. A read index is asked for after the lease's clock starts. All later checked again (source, below). | Fault 10. |
| pebble | With no write-ahead log, the applied index is in each batch, and the log is cut only after a flush. Checkpoints follow a flush. Iterators and values are closed. A filter set on level 0 reaches all levels. All later checked again (source, below). | Holds. |
| Linux files | Write, sync, rename, sync the folder. No sync is repeated after a failure. Each segment's removal is synced. | Holds, but for fault 3. |
| Linux sockets | Writes that must not block, partial writes, silent peers. | Fault 4. |
| grpc-go | Messages under 4 MiB. It sets `TCP_USER_TIMEOUT` only with keepalives, and leaves a failed write for the reader to notice (source). | Fault 4. |
| protobuf | One `string` that is not UTF-8 fails the whole message. | Fault 2. |
| Go runtime | `GOMAXPROCS` under a quota (source). Timers stop in a suspend, so each expiry is compared with `mono.Now`. | Fault 8. |
| net/http | What the reverse proxy strips, and timeouts on streams (source). | Fault 6. |
| Leases and caps | Each hop counts from its own request. Grants that are replayed or reordered. Slices across a failover, a lowered cap and a change of relay. | Holds. |

No way was found to lose an acknowledged record, stretch a lease or exceed a cap.

## What was wrong

| | Fault | Fix |
|---|---|---|
| 1 | A plan whose context was ended by the caller or by `max_added_wait`, and which then returned what it had so far, could be served as enhanced. | A result counts only if its context is still live. |
| 2 | One treated request whose segment was not UTF-8 made the ledger's estimates unsendable, for as long as they remember: a week. Backup, export and prune find the leader by that call, and would have failed too. | Such a segment gets no estimate. Its records are kept. |
| 3 | Each opening of the Raft log copied its last frame into a new segment: 21 files after 20 starts. A node that cannot apply an entry, such as an old one in an upgrade, starts five times a second. | The copy replaces the one before. |
| 4 | No connection limited how long data may go unacknowledged. After a long cut, a relay's way to the ledger, or a lane, stayed unused until TCP's next retransmission, up to two minutes after the link healed. | `TCP_USER_TIMEOUT` of 10 s on all that Ebb dials. |
| 5 | `Gate.Waiting` in a handler that was running as extra work subtracted a real baseline call, so extra work kept that call's core. | It takes the context, and counts nothing in extra work. |
| 6 | The proxy answered 403 to a baseline POST that carried a browser's cross-site headers. | The backend judges them. |
| 7 | A gate on `:7420` with no `Advertise` announced an address that every client takes for itself. One with over 4,096 slots, or a long name, started and was refused by the relays for ever. | `gate.New` refuses, and names the field. |
| 8 | The docs said that `Cores` follows a CPU quota. Go rounds it up, and to at least 2. | The gate [reads the quota](cpu-quota.md). |
| 9 | `Stats`, `SetOff` and `Forward` panicked on the nil client that the docs allow. `ebb explain` advised `ebb resume` for a limit, which it does not lift. | Both corrected. |

Each fault in the code has a test, but for the advice in 9. The test for 4 only reads the socket's option back: no faster recovery was measured.

In the design, a work log that nothing wrote is gone, and the many copies of a cancellable sleep and a wake-up channel are now package `wait`.

## Raft and pebble, from their source

A second reader, who also wrote none of the code, read `internal/quorum` and `internal/value/ledger` beside Raft 3.7.0 (`raft.go`, `rawnode.go`, `log.go`, `log_unstable.go`, `read_only.go`, `tracker/progress.go`)
and pebble 2.1.7 (opening, committing, flushing, checkpoints, manual compaction and closing). Pebble's table format and its choice of compactions were not read.

| The source says | Ebb | Result |
|---|---|---|
| Only votes and append replies wait for the write. A request for votes does not, so a candidate can win on two others' votes before its own term is saved. | After a crash it could then lead twice in one term. The floor prevents that: a starting node takes the highest term that it hears of. | Holds, for a reason that nobody had written down. |
| A roster change is safe only if the commit index that came with it is saved with it. | The commit index is saved lazily, but always in the same frame as entries. | Holds. |
| A heartbeat that commits past a follower's log panics. | `holds` ends the session first. | Holds. |
| A snapshot is ignored, or only commits, or replaces the log and the configuration. | `offer` tells the three apart as `restore` does. Every transfer is reported. | Holds. |
| A lone voter answers reads at once. Others confirm by a counter that starts again in each term. | Reads wait for an entry of the leader's own term, and a leader never returns to a term. | Holds. |
| Storage errors are compared with `==`, and any other panics. | The log returns them bare, and turns disk errors into its own panic, which it recovers. | Holds. |
| Before a campaign, Raft reads every entry that it has not been told is applied, and panics if one is gone. | The flush let the log be cut without waiting for the loop to tell Raft. | **Fault 10.** |
| Proposals are cloned. A message holds one entry even over the limit. | At most 1 MiB and one proposal go in a batch, which is under 4 MiB. | Holds. |
| A flush's channel closes after the manifest's sync, and never on failure. A batch lies in one memtable, and memtables flush in order. | It waits on the guard too, and asks it afterwards. | Holds. |
| `Open` deletes tables on the manifest's word, and a manifest whose sync failed may be only in the page cache. | This looked like a fault, and a fix was written. Its test passed without it: `Open` flushes an empty memtable first, which writes a new manifest. | Holds by accident, so the test stays. |
| Buffers come from `malloc`, and memtables are charged to the cache. | The memory was never given back. | **Fault 11.** |

| | Fault | Fix |
|---|---|---|
| 10 | A node far behind in applying could cut its log ahead of what Raft knew, and then panic in an election. The loop had to be held up for a whole flush, and it was never seen. | The flush reports through the loop. |
| 11 | A ledger node's memory kept rising. | [One malloc arena](memory-that-rose.md). It was measured, and has no test. |
| 12 | Damage to a frame's length hid the frames after it, which were dropped as a torn write. | Opening looks for a whole frame at every later offset. A checksum for the header would have needed a new format, and could not find the next frame either. |
| 13 | A relay gave the ledger 1 s and then 2 s, afresh for each batch. A ledger that always took longer acknowledged nothing. | A try lasts while the node, asked every half second, says that it leads. Longer limits would have slowed every failover, and sent a slow disk the same batch again. |
| 14 | The ledger's leader asked its configured peers whether they were full, and missed a newcomer. | It asks the roster's voters. |
| 15 | Probes and heartbeats queued behind a snapshot, so a slow one started over. | A snapshot has its own connection, which closes when the probes go unanswered. |

The tests for 10, 12, 14 and 15 were seen to fail on the old code. The first reading had left 12 to 15 open.

## The conduit, the HTTP adapter and the repair of storage

Another model, which wrote none of the code, read `internal/host/conduit` and `ebbhttp`, and what had changed since e6f8121 in `internal/quorum`, `internal/value/ledger` and `internal/client/choose`.
It opened net/http's writing of responses and copying of requests, x/net's HPACK, grpc-go's closing of connections, Raft's updates of `Match`, and pebble's span policy, manual compaction, manifest loading and `vfs`.
The kernel, `crypto/tls`, protobuf and Parquet were checked from memory only. No fault was found in the storage or in `choose`.

| | Fault | Fix |
|---|---|---|
| 16 | A draining proxy closed a connection whose answer was still in its socket. Linux answers the caller's next bytes, such as a window update, with a reset, so a baseline answer was cut short. | The close waits up to 5 s for the caller's acknowledgement. Reading until the caller closes would have let any idle pool delay the exit. |
| 17 | `Middleware` cloned a request to drop an `Ebb-*` header. net/http fills in the trailers, and deletes the uploads, of the original only. So baseline lost its trailers and left files behind. | The copy shares the trailers, and its uploads are deleted. |
| 18 | After a write past `Content-Length`, a shorter one succeeded, so a body with a gap could be served as enhanced. net/http refuses every later write. | Refused bytes count too. |

Each has a test that was seen to fail on the old code. So has a fourth, which the reader only suspected: x/net's HPACK decoder refuses a second change of table size at the start of a block, and the conduit lost step. Each change now goes to the decoder as a block of its own.

These were read, and neither tested nor changed:

- A draining proxy may take a call for idle when its caller has read nothing for 500 ms. It then ends the connection cleanly, so a body with no stated length looks whole.
- A database that is being lent can outlast its `Store`, and the next `Store` reuses its folder's name. That could fail a transfer, or have a sound database copied again.
- Where `fallocate` is not supported, the ballast is an empty file, and only the debug log says so.
- `ebbhttp` ignores a status of 101 or under 100. net/http sends the first and panics on the second.

## What was left

None of these gives a wrong answer.

- Damage to the log's very last frame looks like a torn write. A group of three repairs that as a stale disk. A group of one does not notice.
- A ledger's leader decodes a batch before it can refuse it, so [under overload](memory-that-rose.md) its memory follows what its callers have under way.
- Terms over 1 MiB, which takes thousands of shards with long names in several pools, cannot be sent. Clients then run baseline only.
- `ebbgrpc` counts unary calls only. A streaming handler must call `Baseline` itself.
- The admin client and the ledger's client each find a leader in their own way, and a second look kept it so. One tries every server in a round, 400 ms each, so that a stop is never held up, and asks other roles the way. The other shares one guess among concurrent batches, waits for a slow leader, and streams from a named node. They have only a map of connections in common.
- Limits that docs name, such as `peer.MaxPending`, stay exported from internal packages that alone use them.
