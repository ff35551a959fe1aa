# Late outcomes still got harmless plans withdrawn

**Found by** a tester, which is a model, on real processes. The design is in [always-valid-withdrawals.md](../always-valid-withdrawals.md).
The tests are in `internal/value/uplift/harm_test.go`. Counts are of 10 seeds of such traffic, at 800 to 900 requests/s.

## Recording began after the plan went live

**How it showed.** The application began to record seconds watched 100 s after the plan went live. The plan made watches longer, and was withdrawn 38 s later.

**Cause.** Delays were measured against the number of requests old enough to show them. Requests whose outcomes nobody recorded thus seemed to prove that no outcome comes late.

**Fix.** What arrives at each delay is compared with what the same requests had brought before it, as in the chain-ladder method for insurance claims. The share of outcomes that is recorded cancels out.
The longest wait counts from the oldest requests that have brought 20 outcomes. False withdrawals fell from 10 to 0, and from 4 to 0 with 1 outcome in 500 recorded at first.

**Not built.** Starting the clock at the first outcome would fail if one is posted by hand, or if recording is rolled out gradually.

**Cost.** Each cohort keeps its own arrivals, for every class of delay up to the longest that it has seen.

## Negative outcomes that came sooner

**How it showed.** Half of requests got -1 on both arms, after 3 s with the plan and 20 s without. The plan was withdrawn in 2 of 4 runs.

**Cause.** Arrivals were filed by size alone, and only a treated arm that was behind got credit. With losses, it is the arm that is ahead that looks worse.

**Fix.** Gains and losses each have their own delays and their own credit. Flipping the credit by the sign of the mean would fail where both occur, as with purchases and refunds. False withdrawals fell from 4 to 0.

## A new model changed the delays

**How it showed.** A model that doubled watching was rolled out under the same configured version. The plan was withdrawn about 25 s later, in 4 of 5 runs.

**Cause.** New requests were called ripe by the delays of the old model's requests.

**Fix.** A cohort is judged only once its own outcomes, or a younger cohort's, have stopped coming: the last doubling of its wait added under 5%. Older requests can make it wait longer, but never shorter.
False withdrawals fell from 5 to 0.

**Not built.** Forgetting the delays when the served version changes would miss hosts that state no version, and every other cause of a change.

**Cost.** Harm that begins later waits for about twice the slow outcomes' delay, as a new version's does. A loss of a fifth of 30 s watches is proven after a median of 168 s, up from 120. With clicks, `loses-a-fifth` and `loses-later` still take 40 s and 80 s.

## Quick zeros vouched for slow purchases

**How it showed.** In seeded trials of the tester's traffic, where a missing outcome is unknown, 96% of requests got a zero at once, and the rest a purchase later. A plan with larger, slower baskets was found harmful.

**Cause.** In that mode outcomes were filed by their number, so 96% were in before any purchase.

**Fix.** In both modes, an outcome is filed by how far it is from what its request counted for while it was missing: zero, or baseline's prediction. Both modes get the credit for timing. False withdrawals fell from 4 to 0.

**Cost.** In that mode, a loss of a fifth of 30 s watches is proven after a median of 226 s, up from 168.

## The reverse: one late upload hid real harm

**How it showed.** A plan began to halve clicks at 60 s, and a quarter of the first 70 s of clicks were uploaded at 70 s. The plan kept its traffic until 124 s or later, against 74 s without the upload.

**Cause.** The upload made the delays unknown again, and until they were known nothing was judged, however large the harm.

**Fix.** A cohort whose own outcomes have stopped coming is also judged at its best: every late outcome that favors the plan arrives, with another tail like the last, and none that counts against it. Harm that remains needs no wait.
On real processes, with a 2% holdout, the plan lost most of its traffic by 94 s and was withdrawn at 103 and 107 s, against 124 and 141 before.
With a 15% holdout, the slowest of 10 seeds fell from 126 s to 68. Halved clicks with a very long tail of delays are caught after a median of 103 s, down from 188.

**Not built.** Keeping the delays once they seem known, or letting them fade, would forget outcomes that come in regular batches.

**Left.** Harm that another such upload could undo still waits, for about as long as the upload was late. The first of a series of uploads looks the same as a single one, so [no rule can avoid that](../late-uploads.md).
