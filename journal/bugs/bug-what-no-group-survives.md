# What no group survives, and why

**Found by:** The list of known bugs, where these are K13, K15 and K23. Each part is either shown here to have no fix, or named as not built.

## Lost disks (K13)

| Part | Why it stays |
|---|---|
| A majority of disks lost or rolled back | A write is acknowledged on a majority, so that majority may have been its only copies. Waiting for every node would stop the group at any one failure, and still not survive the loss of all. A group that has heard of the loss [stays down](bug-old-disk-looks-whole.md). |
| A node that is being replaced counts as one | Its disk is given up, and the new one holds nothing yet. Adding first and removing afterwards avoids that. |
| A pilot's only disk | There is no other copy. Flipped bits in its log are [mended](bug-flipped-bit-not-mended.md). |
| `override` with an old disk, and `rebuild` | They exist to go on without the disks that may hold the only copy, and need `--accept-data-loss`. What they give up [cannot come back as a wrong answer](bug-returning-node-diverges.md). |
| A grown pilot's first node, out of reach | See [bug-old-flags-forget-growth](bug-old-flags-forget-growth.md). |

## Restore, and what was never acknowledged (K15)

| Part | Why it stays |
|---|---|
| With no majority, nothing can be read or backed up | A minority cannot know that it has every acknowledged record, so its answer might be wrong. `rebuild` makes a survivor readable, with the loss accepted. |
| Restore leaves out records from before the target's prune | The target has forgotten which of them it counted, so they might count twice. It reports how many, and a new ledger takes them all. |
| Backups hold no signing key | By design: a viewer may make one, and with the key could forge outcomes. Restored records need no key. Tokens that are still out need the controllers' key. |
| Only the last four keys are honored | A choice and not a necessity. A key changes only when the controllers are made anew, so it takes four of those within the 7 days of a token. Raising it changes how a stored command is applied, and was not built. |
| Notices are lost in a long outage, and replies past the limit get no token | Memory is finite and serving may not wait for the ledger, so something must be dropped. Neither was acknowledged. |

## Stops (K23)

| Part | Why it stays |
|---|---|
| One node dead and another restarted stops three | The restarted disk may be old, and then only the dead node has the last writes. Nothing on that disk can show otherwise, since it would be rolled back too. `TestStoppedCLosesEverythingWithoutTheFloor` shows the loss without the wait. |
| A disk lost during a replacement stops the group until `rebuild` | That leaves one voter of two. It cannot tell that the other has not gone on with the newcomer, from a roster that its own disk may have lost. |
| Syncs of over a minute acknowledge nothing | An acknowledgement must follow the sync, and a caller must give up some time to find another leader. Any limit has a disk that is slower. |
| An old node stops at a command that it does not know | It is released, and cannot be changed. To skip the command would make its copy differ. |

## The schedules

The random schedules have a kind that loses as many more disks as the limit allows, the moment that `Admin.Members`, which `ebb members` prints, first shows a whole group.

Each run was `go test ./internal/quorum -run LooksWhole -hasty-seeds 600 -first-seed N`, on two to four cores. No run lost a write.

| N | Result |
|---|---|
| 10001 | 599 passed. Seed 10064 [left a group without a leader](bug-promotion-known-only-to-leader.md). After that fix, all 600 passed. |
| 12001 | Seed 12210 hung in pebble's disk in memory, whose `Link` takes a read lock twice and so deadlocks with a clone. The harness now keeps them apart. All 600 then passed, on the last code. |

`-run UnderLoad -seeds 200 -first-seed 11001` passed too, and so did `-run SecondNode -rejoin-seeds 200`, which cuts the power of the leader or a follower while a lost disk is being refilled.
