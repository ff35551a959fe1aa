# After a late upload, no rule can tell harm from delay

**Problem.** For five minutes, 60% of clicks come only in one upload at the end. Just then the plan begins to halve clicks. It is withdrawn 212 s later,
and hints decide meanwhile. This was listed as a bug.

**Why no design removes it.** Take two worlds, which are alike until the upload.

| After the upload | Untreated | Treated |
|---|---|---|
| The plan harms | 40% click at once | 20% click at once |
| The plan is harmless | 40% click at once | 20% click at once, and 20% on a device that uploads later |

Until the next upload, the ledger gets the same records at the same times in both. `TestAfterALargeLateUploadOnlyWaitingTellsHarmFromDelay` checks that by a digest of them.
So a rule that withdraws the harmful plan before that upload with some probability withdraws the harmless one with the same probability. Ebb promises that the second is at most 2% a day.

The argument cuts both ways. Whatever wait a rule chooses, an upload that comes after it is too late. Ebb waits for about as long as the outcomes that it has seen were late.
In the test the next upload comes after 3 minutes: the harmless plan stays, and the harmful one goes within 5. My first draft put it after 5 minutes, and both plans went at 212 s.

**Options, none built.**

| Option | Why not |
|---|---|
| Judge only prompt outcomes | It withdraws every plan that makes outcomes later, such as one that lengthens watching. That was [an earlier bug](bugs/bug-late-outcomes-still-withdraw.md). |
| Ignore an upload until a second has come | Every series of uploads begins with a single one. |
| Starve the plan meanwhile, without calling it withdrawn | The harmless plan loses its traffic just the same. |
| Let the sender mark an upload as the last | This is new information, and so it would work. But it is a setting that must be right, and an operator who knows that much can stop the plan. |

**Decision.** It is a limit, and is stated in `docs/guarantees.md`.
