# A few late outcomes made a prune by age read the whole ledger

**Found by:** A tester, which is a model.

**How it showed:** On a slowed disk, the prune passed its minute for one step and deleted nothing, each time.

**Cause:** It read every block whose rows span over a day, to look for gaps. One late outcome makes a block so.

**Fix:** It reads only a block that ends over a day from the one before it, so about one for each day. Of other long blocks it takes the two ends. The loop also ends with its command.

**Cost:** Days that only the middle of an unread block has records for count as a gap, so more is kept than was asked.

**Tests:** `TestLateOutcomesMakeAPruneByAgeReadNoBlock`.
