# A pilot adopted half of a copy of its folder

**Found by:** A tester, which is a model. It came with the fix for [copied-folder-passes-for-its-own](bug-copied-folder-passes-for-its-own.md).

**How it showed:** With a copy mounted over the folder, the ledger waited and the controller led on the copy. Once that was unmounted the controller stayed down, and a restart forgot a confirmed stop.

**Cause:** A lone node refused only a copy that was behind, and the controller's was not.

**Fix:** A running group of one takes no folder but the one that it marked.

**Test:** `TestRunningNodesDoNotGoOnFromCopiesOfTheirFolders`.

**Cost:** a pilot needs a restart if its disk comes back under another device number.
