# How the ledger stores a million records a second

## The problem

Each record must be checked against every other of the last 7 days, and kept in under 32 bytes. With a key per record and random ids, that is a read from disk and a write to a
sorted store for each one, and the id alone takes 16 bytes. This was ruled out by arithmetic, and not built.

## The choice

**An id is a random source and a counter.** The set of ids seen is then a bitmap, with one page for 256 ids of a source, and is exact.
A time in the id would not have helped: pages are dropped only by a prune, which also refuses tokens that old, so no clock can cause a record to count twice.

**Rows are sealed into blocks of 65,536**, sorted by id, split into byte planes and compressed (`go test -v -run Under28 ./internal/value/ledger/block`, 10,000 clients):

| Encoding | Bytes a row |
|---|---|
| Fixed fields, as in the Raft log | 41.7 |
| Planes and zstd, in arrival order | 30.4 |
| **Sorted by id first** | 22.8 |

About 13 of those are the user's hash and the outcome, which do not compress. The outcome keeps all 64 bits, so that it reads back exactly.

**What changes with every row is not written with every row.** A batch goes to a journal. The bitmap and the estimators are saved every 8 blocks, and a restart replays the journal.
A scan loads its own copy from a snapshot in the same way, so it takes no lock, and tests that code each time it runs.

**A notice and its outcome are two rows.** Every statistic is a sum, so they are never joined; export drops a notice by asking the bitmap. The price is up to twice the disk.

## What it costs

Applying is one thread, at 1.0 µs a row (`go test -run NONE -bench Apply ./internal/value/ledger`, on a busy machine): a third in the bitmap, a quarter in sealing, a fifth in the estimators. That sets the peak of 1.07 million a second.
A seal holds the log up for about 20 ms, which is most of the p99 of 28 ms at 200,000 a second. Sealing beside the log would remove both, at the price of blocks whose place in the log is no longer the same on every node. It was not needed for the targets.

## What the fault test found

Cutting a node's writes while its reads stayed open made it hang for ever on closing: gRPC's `Send` then ignores its context. The group now closes the connection when the context ends.

## A node's memory, and its reserve of disk

Over ten minutes at 200,000 records/s, the largest node took 273, 284, 318, 336, 281, 348, 361, 377, 342 and 343 MiB.

A node that keeps up needs about 400 MiB at most: 160 for pebble's memtables and cache, up to 200 for Go's heap, and 30 that `malloc` holds. At `--rate 400000 --batch 2000 --for 70s`, on 32 busy cores,
the largest stayed between 261 and 303 MiB. Built without cgo, as the image is, it took 430 to 660 MiB at `--rate 600000`. A leader that cannot keep up holds at most 250,000 decoded records and reads 32 batches at a time, and refuses the rest:
a lone node on one core peaked at 510 MiB while 1,024 callers each offered 10,000 records again and again for 12 s.

Records are refused, with an error that says so, while a majority of the voters has under 1 GiB free (a tenth of a disk under 10 GiB, but at least 16 MiB or a third).
A leader that alone is so short refuses them for a second or two, and hands over. While other nodes are down, records are refused too once a node that the majority needs has under 192 MiB free, or three quarters of its reserve. Reads, backup and prune still work. If other programs take the rest, the node deletes its file `BALLAST`, of up to 64 MiB, to keep them working.
A prune frees the records' copies in the Raft log too. Where old and new records share a block, it writes the new ones again, and each node frees the old copies
before they take an eighth of its free room. On a nearly full disk, a prune waits up to a minute for any backup, export or report that is reading that node, and then says so.
