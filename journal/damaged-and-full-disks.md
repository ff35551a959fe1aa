# Damaged files, full disks and thin rosters

Later fixes changed how [a flipped bit](bugs/bug-flipped-bit-not-mended.md), [the last write](bugs/bug-k9-last-write-dropped.md) and [unread damage](bugs/bug-k14-latent-damage.md) are handled.

## The problem

Four ways to lose records or the ledger were found at e6f8121, and each now has a test that failed there.

## A damaged last write

A pilot took one flipped bit in its last frame for a torn write, and dropped acknowledged records without a word.

| Option | Why, or why not |
|---|---|
| Refuse any unreadable last frame | A plain power loss would then stop the node. |
| A second sync for a commit mark | Doubles the syncs. |
| **An unsynced receipt after each sync** | One small write. It is true whenever it is there, and only a power loss takes it. |
| **Put one bit back by the checksum** | Covers that gap and older folders, and loses nothing. A CRC-32C pins down one bit in any frame of the sizes written. |

Worse damage looks like one bit about once in 2^32 times for each bit of the frame, so a frame with an unwritten sector is never mended.

## A damaged database

A follower refused the leader's snapshot for a bad table, and the leader sent it again for ever. Having the leader empty itself would have made two lost disks of three.
Handing leadership over mends the follower and leaves the damage. But a database holds only what is committed, so the damaged node **copies any other's and keeps its log and its vote**.
That needs no leader, and mends two damaged nodes from the third. Damage is found when it is read; nothing scans for it.

The first version missed a damaged manifest, which pebble does not call corruption.

## A small disk

The log kept 128 MiB whatever the disk, so on 32 MB it was most of the data, and a prune freed nothing. It is now sized to the disk, and cut after a prune.
That was not enough. One node on a 32 MiB tmpfs was filled until it refused, and pruned of everything, four times. Before the last prune another file took all that was free.

| Design, each with those above it | Rows when full | MiB free after a prune | The last prune |
|---|---|---|---|
| A sized log, a larger reserve, and a ballast file | 337,000 to 372,000 | 17 to 18 | Had not freed room when the run ended at 50 s |
| No file holds keys of two tables | 874,000, then 444,000 to 449,000 | 26 | 1.0 s |
| **The journal and the deleted blocks are compacted after a prune** | 872,000 to 874,000 | 29 | 0.7 s |

Files that spanned every table were all rewritten by each compaction, which needed room for a second copy.

## Two replacements at once

Each `members replace` took a vote away at once, so two left one voter. Keeping the old voter until the new one votes would be kinder, but needs more seats than nodes, and does not help when the old one is dead.
Instead no change may leave a write on fewer disks than the seats promise. The same rule holds an emptied node back in a group of five, where two rejoining at once had left writes on two disks.

## Scans and repairs in 0.4

Each node reads its whole database for damage when it starts, at a tenth of the speed that it could. It then rests ten times as long as that took, and at least a minute (2 s after a read error), and reads it again.
If no node has a sound one for 10 s, a damaged node stops, and takes each key from its own database or from a peer's damaged one. That needs room for two more copies, two databases whose
files can be read, and no key that is damaged in both. If they stopped at different entries, the older is first brought forward. Its log must reach that far, and it must load: a ledger may take its latest records from the peer for that, but nothing else. It tries again after twice as long each time.

A node that has filled its own disk drops its data and rejoins within about 10 s, once a prune has made the others' databases an eighth smaller than its own.
