# A copy of a running node's folder passed for the folder itself

**Found by:** A tester, which is a model. 48a21cb has it too, and [the mark](bug-unmounted-disk-becomes-empty-node.md) did not stop it.

**How it showed:** Each node's folder was copied and the copy mounted in its place, one at a time. After a restart, 2,631 of 9,440 acknowledged outcomes were gone.

**Cause:** The node looked only for its mark's name, which a copy has. It went on syncing its open log in the hidden folder.

**Fix:** The mark must have the same device and inode. The node then opens the copy as an old disk, and catches up. It also remembers what it had applied, so a group does not go on from older copies of all its folders. A group of one takes [no other folder](bug-pilot-half-adopts-copy.md).

**Found with it:**
- The ledger's ballast was written to a bare mount point. It goes through the same guard now.
- `symlinked-folder-misses-unmount`: the mount point was looked for along the link's own path.
- `unmount-taken-for-damage`: a file that was missing during an unmount made a sound database count as damaged. A mark that was once missed stays so, and no damage is noted until the folder has been opened afresh.

**Tests:** `TestACopyOfTheFolderIsAnotherFolder`, `TestRunningNodesDoNotGoOnFromCopiesOfTheirFolders`, `TestAMountPointIsFoundThroughASymlink`, `TestWhatFailsWhileTheFolderIsAwayIsNoDamage`.

**Left:** on Windows only the name is compared. That system does not let a folder with open files be moved.
