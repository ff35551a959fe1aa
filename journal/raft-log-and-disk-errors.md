# A segment-file Raft log, and pebble behind a guard

## The problem

A node must outlive a full or failing disk and recover by itself, and may share a process with other roles. Pebble ends the process on
a failed write-ahead log or manifest write, and panics on a failed directory sync.

## The log

Groups of 16 entries of 20 KB, one sync each, the last 128 MiB kept; two runs on a 32-core AMD EPYC VM with ext4
(`go test -C bench ./raftlogs -bench . -benchtime 2000x -count 2`).

| Log in | MB/s | CPU per group | Bytes written per byte | p99 | On a write error |
|---|---|---|---|---|---|
| Segment files (chosen) | 544, 550 | 0.31, 0.32 ms | 1.01 | 4.3, 4.7 ms | returns it |
| Pebble | 372, 395 | 1.30, 1.37 ms | 2.07 | 1.9, 1.9 ms | ends the process |

Segments lose on p99, probably because the writer itself creates and deletes them. Acknowledgement p99 at peak is 12 to 14 ms against a
target of 50, so that was left. The state database then needs no write-ahead log either, which removes pebble's main fatal path.

After a failed or interrupted sync, the last frame may be readable but not durable, and on Linux syncing again proves nothing. Opening the log therefore writes that frame again.

## The guard

The first error freezes the database's view of the disk, so its files stay as a crash would leave them. The node closes it and opens it again. It took three tries:

1. **A logger whose `Fatalf` returns.** Pebble does return the error after it, and failing each of the first 120 writes in turn passed. Random faults under `-race` then panicked within
   seconds (`maxIntervalIndex in TableMetadata out of sync`): a failed manifest write in a compaction leaves pebble's memory half updated.
2. **Hiding the errors of the manifest and its marker.** Another panic (`element has outstanding references`), from an `Open` that failed late while background work held its tables.
3. **Hiding the errors of everything but tables** (chosen). Pebble is told that the write succeeded, and whatever relies on durability asks the guard afterwards. `TestDiskMayFailAtAnyWrite` fails each write of a store's whole life, once and for good.

Pebble's write stalls are off too, since a stalled write would wait for ever on a failed flush. The applier bounds unflushed data itself.

## Elections on a slow disk

Raft runs with asynchronous storage, so heartbeats never wait for a sync: 250 ms syncs under load caused no election. But a vote must be synced, and with syncs of three
election timeouts no election finished in 20 s. Stopping a node's election clock while its vote is unsynced mends that without a longer timeout: the same test takes 1.5 s, and
failover stays at a median of 396 ms.

Raft 3.7 answers a lone voter's read without checking that it has committed in its own term, which is stale after a restart because the commit index is saved lazily. Reads wait for that entry here.
