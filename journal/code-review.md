# Reading the code against what it rests on

## Problem

The tests check what their authors thought of. A wrong belief about a library or the kernel passes them all, since the test shares it.
So a model that wrote none of the code read the SDK, the gate, the control plane, the storage and the commands, following one request, one lease
and one record. It did not read the lab's checker, oracle, rig or simulator.

## What was checked against what

"Source" means that the library's code was opened. The rest was checked against its documented contract, from memory of it.

| Rests on | Checked | Result |
|---|---|---|
| etcd's Raft | With asynchronous writes, votes and acknowledgements leave only after the sync. Compaction stays behind what is flushed. Snapshots and roster changes keep their order. A read index is asked for after the lease's clock starts. | Holds. |
| pebble | With no write-ahead log, the applied index is in each batch, and the log is cut only after a flush. Checkpoints follow a flush. Iterators and values are closed. A filter set on level 0 reaches all levels (source). | Holds. |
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

## What was left

None of these gives a wrong answer.

- Damage to the length of a frame in the log's newest segment looks like a torn write, and drops the frames after it. A group of three repairs that as a stale disk. A group of one does not notice.
- A relay waits 1 s and then 2 s for the ledger, and starts afresh with each batch. A ledger that always takes over 2 s stores records and acknowledges none.
- The ledger's leader asks its configured peers whether they are full, not the roster. After `ebb members replace`, and until its flags are updated, a full newcomer is not counted.
- A new leader repeats the last saved cutoff for 2 to 10 s, however old it is. If p99 fell while no controller ran, only each client's own trim covers that time.
- Terms over 1 MiB, which takes thousands of shards with long names in several pools, cannot be sent. Clients then run baseline only.
- Probes share a connection with snapshots. On a link so slow that its buffers hold 2 s, a snapshot would start over.
- `ebbgrpc` counts unary calls only. A streaming handler must call `Baseline` itself.
- The admin client and the ledger's client each find a leader in their own way. They follow different redirects, and one type would need more options than it saves lines.
- The SDK stripes its counters in `stats.go`, and package `meter` does so again in its own way. Joining them touches the request path, so it needs a measurement first.
- Limits that docs name, such as `peer.MaxPending`, stay exported from internal packages that alone use them.
