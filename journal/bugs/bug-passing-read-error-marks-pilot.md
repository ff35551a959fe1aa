# One read error marked a pilot's database as damaged for good

**Found by:** A tester, which is a model.

**How it showed:** Long after the disk read well again, the node's note said that it waited for a copy from another node.

**Cause:** A clean scan cleared only a suspicion from before the folder was opened, and a scan's own error does not reopen it.

**Fix:** A clean scan clears any read error from before it began. After a read error the next scan comes in 2 s.

**Test:** `TestAPassingReadErrorLeavesNoMarkOnALoneNode`.

**Found beside it, by reading:** what start-up replays for a damaged peer was not flushed, though the log is then cut by it. A crash could have left a sound node needing a copy itself. `TestWhatIsReplayedForADamagedNodeIsDurable`.
