# Two heaps that would not stay flat

All runs were on one 32-core AMD EPYC VM that other jobs were loading, so they say nothing of speed.

## A ledger node

At 200,000 records/s a node had 327 MiB after one minute and 437 after ten. The guess was pebble's block cache filling. That was wrong: it held 2 to 13 MiB.

Each node printed its resident size, Go's share, and pebble's memtables and cache, under `go run ./lab/ledgerload --rate 600000 --batch 2000 --for 100s`.
Go's share and the 128 MiB of memtables were level. What belonged to none of them rose. With cgo, pebble reads each block into a buffer from `malloc`, and the ledger's blocks are 1.5 MB.
glibc gives each thread an arena, up to eight a core, and keeps freed buffers there. Goroutines move between threads, so each compaction could fill another arena.

| Build | MiB that belong to nothing, on one node, at about 10, 30 and 60 million records | Note |
|---|---|---|
| As it was | 45, 79, 114 | |
| Large buffers mapped and unmapped (`MALLOC_MMAP_THRESHOLD_=131072`) | under 40 throughout | Two system calls and fresh page faults for each block. |
| **One arena** | under 30 throughout | Side by side with the old build at 200,000 records/s, p50 was 24.8 ms against 25.1. |
| No cgo, as the image is built | none | Level, but memtables count toward Go's heap, which the collector doubles: 430 to 660 MiB in all. |

Smaller values would avoid large buffers in every allocator, but need a new format. `mallopt` is one call.

In the second and third runs the machine could not keep up, which showed something else. A leader decodes a batch before it can refuse it, so its memory follows what its callers have under way.
With 640,000 records offered at once it reached 1.4 GiB, and fell again. A relay has at most 20,000 under way. [Refusing before decoding](bugs/bug-k22-batch-decoded-before-refusal.md) came later.

## A client, with the ledger down

Over ten minutes a process of 25 clients grew from 12 to 43 MiB. The guess was the lab's own queue of outcomes, and two heap profiles, taken 10 s apart after forced collections, bear it out.
About 5,000 outcomes arrived between them. The queue's slice grew by 222 kB and the tokens that it held by 426 kB, which is the 130 bytes an outcome seen before. No other place grew by more than 42 kB.

The queue stands for the application's store, so it now goes to a file. The same two profiles then differ by 84 kB in all, which is their noise. A relay stayed under 3.4 MiB. The SDK needed no change:
it holds a record only while its caller waits in `Record`.

The first try at this showed nothing. The lab's processes collect so rarely that 30 s held one collection, and the heap that they report moves only then.

## Ten minutes again

After both changes, on 8-core VMs: the largest ledger node had 273 MiB after one minute, 377 at most, and 343 after ten, and acknowledged at a p99 of 30 ms, where it had been 48 on another VM.
With the ledger down, the clients' heap went from 9 to 10 MiB. That run [broke the latency promise](pacing-a-backlog.md) while the backlog was recorded, as the earlier one may have: its worst window was 1.74.
