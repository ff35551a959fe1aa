# A bind mount that was away passed for an empty disk

**Found by:** A model, as what [an earlier fix](bug-unmounted-disk-becomes-empty-node.md) left.

**How it showed:** In a test with a real bind mount, the node claimed the bare mount point as a new folder.

**Cause:** A mount point was known only by its device, and a bind mount has its parent's.

**Fix:** On Linux 5.8 and later, the kernel is asked too.

**Left:** other systems, and a node that is started while its mount is away. That counts as a lost disk.

**Test:** `TestABindMountThatIsAwayIsNoEmptyDisk`.
