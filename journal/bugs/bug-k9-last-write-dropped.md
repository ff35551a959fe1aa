# After a power loss, a pilot dropped a damaged last write that it had acknowledged

**Found by:** A tester, which is a model, at 48a21cb.

**How it showed:** Power was lost just after a 200, and one bit of that write was flipped. The pilot served without those 200 outcomes.

**Cause:** The bit was [not mended](bug-flipped-bit-not-mended.md), and `SYNCED`, which tells damage from a torn write, was not synced itself.

**Fix:** The bit is mended. A group's only voter also syncs `SYNCED` before it acknowledges, so worse damage stops it with the reason.

**Test:** `TestAPowerLossDoesNotHideDamageToALoneNodesLastWrite`.

**Cost:** a second sync for each write, in a group with one voter only. One caller's median went from 0.69 and 0.73 ms to 1.26 and 1.25 ms (`go test ./internal/quorum -run '^$' -bench Alone -benchtime 1000x`, four cores of an AMD EPYC VM with other work, ext4).
