# A failed disk that was unmounted for a moment came back corrupt, or was never looked at again

**Found by:** A tester, which is a model. It came with the fix for [empty-disk-needs-restart](bug-empty-disk-needs-restart.md), and was never released.

**How it showed:** With two disks of three unmounted to be grown, both nodes stayed `joining` after the disks were back. With one, the node rejoined on the root file system, and then wrote its new files into the old folder, which destroyed that copy.

**Cause:** Each attempt after a disk error made the folder, so a bare mount point passed for an empty disk. And nothing checked that a path still led to the folder that had been opened.

**Fix:** A node remembers where its disk was mounted, and waits while nothing is mounted there. It also leaves a file with a random name in the folder that it has locked. It looks for that before each use of a path and every 200 ms, and opens the folder afresh if it is gone.

**Tests:** `TestNodesWaitForDisksThatAreUnmounted`, `TestNodesTakeUpFoldersThatAreMountedOverEmptyOnes`, `TestNoPathIsUsedInAnotherFolder`.

**Cost:** one `stat` for each file that is opened, renamed or removed. Not measured.

**Left:** except [on Linux](bug-bind-mount-passes-for-empty-disk.md), a mount point is known by its device. So a bind mount within one file system, or any mount on Windows, passes for an empty disk while it is away. That counts as a lost disk, and the old folder is taken up when it returns.
