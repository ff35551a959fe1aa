# A backup replaced another without `--force`

**Found by:** A tester, which is a model, at 48a21cb.

**How it showed:** Two overlapping runs named one file. Both said "Wrote", and one backup was gone.

**Cause:** The name was checked at the start, and taken at the end by a rename.

**Fix:** Without `--force` the name is taken by a hard link, which fails if anything has it, a dangling symbolic link included.

**Test:** `TestAFileThatAppearsMeanwhileIsKept` in cmd/ebb.

**Tried first:** claiming the name with an empty file. That shows an empty backup for a moment, and leaves one after a crash.

Where a file system has no hard links, the attempt still reports a name that is taken, and only the instant before the rename is unguarded.
