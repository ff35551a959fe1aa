# A prune took room, and could stop every node

**Found by:** A tester, which is a model, at 48a21cb.

**How it showed:** With a few late outcomes, a prune on a nearly full disk took free room from 15 to 0 MiB, and every node became `disk_failed`. As `prune-frees-no-room`, pruning restored records that shared blocks with live ones gave nothing back.

**Cause:** A block with one old row is written again. Nothing bounded how many such copies built up, and only the blocks before the first kept one were compacted.

**Fix:** Each step notes the blocks that it deleted or copied, and the node's `sweeper` compacts them. Before it applies a step, a node whose pending copies pass an eighth of its free room compacts them first. That changes when a step is applied and never what it does, so the command is unchanged, and a node that replays a whole prune is bounded too. No file holds more than an eighth of the reserve in blocks, which bounds what a compaction needs. A scan pins files and not old values, and the leader proposes no step while a nearly full node is being read.

**Test:** `TestAPruneThatRewritesEveryBlockNeedsLittleRoom` in internal/value/ledger.

**Not built:** having the leader wait for each voter between steps. It would not cover a node that was down.

**Cost:** on a disk with little room, appends wait behind a prune's compactions. A node that stops between a step's flush and its compaction leaves those copies to pebble's own compactions.

A later tester found `prune-beside-read-fills-disk`: beside a running backup, compaction wrote a second copy of all that was deleted. Scans that pin files remove that too.

**Wrong guesses:** the new test failed now and then, since the folder had not shrunk. I blamed late deletes, and then a race in which the sweeper compacts a block before its step is committed.
That race was real by reading, and the sweeper catches up first, but it was not the cause. The test pruned 6% of the rows, which is what pebble's small files add. It prunes a quarter, and asks for a tenth back.
