# Guardrails in many segments overrun the ledger's memory (open)

**Found by:** A tester, which is a model, at 8d8512fb.

**How it showed:** With 16 plans, 8 guardrails and 128 segments at 800 outcomes a second, a node passed 2 GiB within seven minutes.

**Cause:** Each guarded outcome had a whole estimator, and nothing bounded their sum. A cell's past grows to about 60 stretches. A checkpoint wrote all estimators as one value, through several copies. The collector doubled all that.

**Fix:**

- Cells share a budget of stretches, down to 10 each. No record is forgotten for it. Among thousands of cells, an outcome that only guards keeps no history for prices.
- Named outcomes have at most 20,000 cells together. A new configuration that needs more is refused, and a stored one still loads.
- Past 4,096 such cells, a checkpoint saves each estimator apart, in small pieces.
- A ledger's server holds its garbage near 96 MiB or a quarter of its heap, unless `GOGC` is set.
- Guardrails are judged from copies of 128 cells at a time, and large tallies are written and read as streams.

**What each step gained.** The peak of the process in MiB, in one run each on four busy cores of an AMD EPYC VM. Each row has the steps above it.

| Step | In 165 s | In 12 minutes |
|---|---|---|
| Before | 1,883 | |
| The budget, and estimators saved apart | 950 | |
| Less garbage | 808 | |
| Pieces of 128 KiB | 652 | 1,052 |
| No whole copies | 629 | 1,008 |

**A wrong guess:** that the last step would bring the long run under 800 MiB. Its peak is now a checkpoint's batch, which grows by doubling, beside a round of tallies.

**A second attempt**, with heap profiles, on three busy cores. Between checkpoints the node holds about 600 MiB, of which the estimators are about 190 and a round of tallies 110. A checkpoint adds its batch, and several copies of the two unnamed estimators, which are one value of 23 MiB.

| Step | In 6 minutes | In 12 minutes |
|---|---|---|
| As above | 816 | 990 |
| Pieces of 32 cells, and a batch that is sized at once | 892 | stopped |
| Also the unnamed estimators in pieces, and a soft limit of 560 MiB on Go's memory | 697 | 767 |

So smaller pieces alone gain nothing. The last row still breaks the promise, and was still rising as the hour's tally filled. It was not kept (`bench/patches/smaller-checkpoints.patch`): a node that went back to 0.4 would lose all of its estimates, and a fixed limit makes a node that needs more spend up to half its CPU on collecting. The pieces were kept for [another reason](bug-splice-mixes-pieces-of-estimates.md).

With the same nine outcomes and no guardrail at all, a node took 875 MiB in 12 minutes, in one run on crowded cores. So bounding the estimators cannot be enough. The likely rest is the tallies: a round holds an hour's sums for every cell and name at once.

**Left:** such a node takes about 1 GiB, which is half of the 2 GB that sizing asks for, and more than the 700 MiB that the manual states for any load. No run was longer than 12 minutes, and none had late outcomes, which make a cell larger. A backup loads the estimators a second time.
So many cells seal a block every second or so, and every eighth brings a checkpoint. That rule must be the same on nodes of 0.4.

**Cost:** with thousands of cells, [harm takes longer to prove](../always-valid-withdrawals.md#measured-again-for-05). A node that goes back to 0.4 cannot read estimators that were saved apart, and starts them afresh. What the collector's pace costs the ledger's peak rate was not measured.

**Tests:** `TestACheckpointOfOneServicesGuardrailsFitsInTheLedgersMemory` is expected to fail. It counts four copies, as the first test of this bug did, and finds 412 MiB, or 636 with late outcomes, where 400 may be. These pass: `TestOneServicesGuardrailsFitInTheLedgersMemory`, `TestVeryManyGuardrailsAreFollowedWithinABound`, `TestALargeCheckpointIsSavedInPartsAndLoadsWhole`, `TestALargeTallyIsWrittenAndReadInPieces`, `TestMoreGuardrailsThanTheLedgerKeepsAreRefusedButStillLoad`.
