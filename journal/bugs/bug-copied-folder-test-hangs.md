# The test of a copied folder could hang

**Found by:** The suite under `-race`, on busy cores and with brief pauses.

**How it showed:** `TestRunningNodesDoNotGoOnFromCopiesOfTheirFolders` hung once, with its node running.

**Cause:** By the stacks; it did not show again. After giving a node its own folder back, the test waited for the node's last try at opening it to end. A try that was under way found the right folder, and rightly went on.

**Fix:** The test waits for that only when it puts the copy in. Its faults and checks are the same.
