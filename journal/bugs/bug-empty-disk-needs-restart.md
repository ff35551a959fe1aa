# A failed disk that was replaced by an empty one needed a restart

**Found by:** A tester, which is a model, at 48a21cb.

**How it showed:** The node stayed `disk_failed`, for want of its folder.

**Cause:** Only the first start made and locked the folder.

**Fix:** Each attempt after a failure does both. A group of one makes no new folder: it has nowhere to copy from, and its own may come back.

That caused [a worse bug](bug-unmounted-disk-becomes-empty-node.md).

**Test:** `TestAnEmptyDiskInPlaceOfAFailedOneNeedsNoRestart`.
