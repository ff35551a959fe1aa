# `members replace` returned before a restart would have found the new roster

**Found by:** A tester, which is a model, at 48a21cb.

**How it showed:** After a crash just then, the group waited for the replaced node.

**Cause:** It waited for a majority's logs, but start-up reads the roster from the database.

**Fix:** It, and `remove`, wait for a majority to flush. A node at 48a21cb does not report that, and is judged by its log.

**Test:** `TestReplaceReturnsOnceStartUpWouldFindTheNewRoster`.

**Cost:** the command takes a flush and a probe longer.
