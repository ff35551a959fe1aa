# Guardrails trusted silence and uneven arms

A tester, which was a model, showed two wrong decisions on real processes.

- A plan with 30 times the tolerated complaints returned every 10 to 20 s. So did one whose complaints were batched or turned late.
- A plan that only added short views was withdrawn for shortening watch time, on an estimate that `ebb value` withheld.

**Cause.** The test for harm asks only for the sign of an effect, which silence and lost notices do not change. A guardrail asks for its size, which they do.
Each reply earned its tolerated loss at once, whether or not its outcome could have come, and a window with no complaints had no variance.

## The rule

The windows, the wait for late outcomes and the thresholds are still those of the test for harm. In each direction, what is unknown now counts against the proof.

| Unknown | How it counts |
|---|---|
| Rare losses that have not happened yet | A return uses the variance of a loss at the limit, as in Bernstein's bound. |
| Whether recording works | Replies earn their allowance in proportion to the outcomes of untreated requests, and none after the last of those. |
| Outcomes that one arm lacks | They take the worst value in the usual range. A withdrawal on a weaker bound is provisional, as for harm, and ends if the arms differ. |
| Whether the past still holds | Only requests from after a withdrawal can end it. A window stops growing once its later part contradicts it by 3 standard errors. |

Looking for others of the kind found three more, each now with a test.

- A plan that broke two guardrails, or also did harm, returned when one reason ended. Each reason is now saved.
- Complaints whose notices were lost counted without their requests, and withdrew a plan that was within its limit. A named outcome now waits for its notice. This showed only in a test of the ledger, and not in two outages of real processes.
- The same happened to late outcomes in a new guardrail's first seconds.

## Trials

`go test -run xx -bench Guardrails -benchtime 50x ./internal/control/policy` joins the estimator to the withdrawals for 300 s at 600 requests/s, in 32 kinds of traffic.
Of 1,600 runs, 837 had a false withdrawal or return before, and none has now. In 7, a right decision did not come in time, against none before. These runs are too short to check the 2% a day.

| Median time to decide | Before | Now |
|---|---|---|
| Withdraw for rare, or frequent, complaints | 8 s, 5 s | 8 s, 5 s |
| Withdraw for skewed views that are 30% shorter | 17 s | 36 s |
| Withdraw for nearly equal views that are 10% shorter | 9 s | 92 s |
| Return after complaints are mended | 16 s | 40 s |
| Return after views are mended | 8 s | 124 s |

The views come to 30% of requests and have `missing: unknown`. That case is slower because a difference between the arms that is too small to see could explain the loss. These were the options, in 100 runs each:

| Allowance for an unseen difference | 3% more short views: falsely withdrawn | Skewed views: time to withdraw |
|---|---|---|
| None | 20 | 25 s |
| None, but wait while the arms differ by 1 standard error | 10 | 28 s, and 2 missed |
| 1 standard error, at the ends of the range | 4 | 64 s, and 2 missed |
| 3 standard errors, at the ends of the range | 0 | 224 s, and 74 missed |
| **2 standard errors, at zero or twice the mean; provisional until the row above agrees** | 0 | 33 s |

Undoing a provisional withdrawal at 4 standard errors let 1 harmful plan in 100 return by chance, so that takes 6.
Taking the highest rate of controls' outcomes as usual, with nothing off for luck, shrank the limit by a fifth and failed an existing test.

## Limits

If only the plan ever causes an outcome, a mended plan and a broken recorder give the same records. The plan then stays withdrawn until its `version` or limit changes.
If only the plan's own outcomes turn late, it looks mended until they arrive, as in [late uploads](../late-uploads.md).
