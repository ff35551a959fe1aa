# A twin's orphans ran on

- **Symptom:** A daemon of the copy ran through `ebb stop --wait`, and outlived the sidecar. A copy that crashed within half a second left 4 processes in 7 restarts. A tester, a model, found both.
- **Cause:** The sidecar found processes by their parents, twice a second. An orphan has lost that link.
- **Fix:** A keeper process is the server's parent, and a child subreaper. So every orphan stays in the family, and the keeper kills them all when the server or the sidecar ends. A stop also looks for new processes at once, and a group that is found while the copy is frozen is frozen too. The same scripts now leave none.
- **Not chosen:** The sidecar as subreaper, since after `./server & exec ebb twin` baseline is its child, and it would take baseline's orphans for the copy's. A cgroup, which needs privilege.
- **Cost:** The keeper has 3 to 4 MiB of its own.
- **Limit:** The tethers stay, for a keeper that is killed itself. A process that is under half a second old at that moment can escape. So can one of another user's, which cannot be signalled.
- **Tests:** `TestACopysDaemonIsFrozenWithItAndEndsWithTheSidecar`, `TestACopyThatCrashesLeavesNoProcess`.
