# A withdrawn plan that still did a little harm returned by luck

**Found by:** A model that read [the journal](../always-valid-withdrawals.md), which had it as left over.

**How it showed:** A plan lost 0.5 a reply, was withdrawn, and then lost 0.002. With 40 explored replies a second and a noise of 0.5, it returned within a minute in 5 runs of 100.

**Cause:** One 95% interval ended a withdrawal, though the controller looks every second, at windows that are chosen for looking like a change.

**Fix:** The records must show the gain by three standard errors. That is checked by trial, and is no bound for endless looking. The test for harm is the same, and so is the rate of false withdrawals.

| Standard errors | Returns by luck, of 100 | A gain of 0.5: median time to return | A gain of 0.1: returns within 10 minutes, of 15 | Their median time |
|---|---|---|---|---|
| 1.96, as before | 5 | 2 s | 15 | 20 s |
| 3 | 0 | 3 s | 12 | 29 s |
| 4 | Not run | 5 s | 7 | 45 s |

The last three columns have 8 explored replies a second.

**Test:** `TestAPlanThatStillDoesALittleHarmDoesNotReturnByLuck`.

**Cost:** A plan with a weak gain can stay withdrawn for much longer. No run returned between one minute and ten, probably because older evidence is merged across the change. A new `version` starts afresh.
