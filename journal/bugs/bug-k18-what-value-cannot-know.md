# What an estimate of value cannot know (K18)

**Found by** a model, reading the documents and the code.

| Part | State |
|---|---|
| A harmful plan could not be withdrawn while its estimate was withheld | [Fixed](bug-lopsided-outcomes-withdraw-for-good.md) where the missing outcomes cannot explain the harm. Where they can, the same records fit a good plan. |
| A harmful plan had not settled after 136 s | [Fixed](bug-one-outlier-brings-harmful-plan-back.md): the worst of 32 runs takes 43 s. |
| Value is short after a prune | The pruned records are gone. Net value is left out with a note, since value and cost no longer cover the same replies. |
| A segment that is not UTF-8 gets no estimate | The front [refuses such a name](bug-latin1-segment-lifts-safeguard.md). From Go it is unlisted, and is measured and withdrawn with the segment "". |
| A plan changes which outcomes go missing, and not how many | No fix is possible. Let the treated lose their worst fifth and the others a random fifth. A plan that truly raises the outcomes, with both arms losing a random fifth, gives the same records. |
| Large outcomes exist, but neither arm has had one | No fix is possible. A world that has them and one that has none give the same records until the first comes. With no bound on an outcome's size, no finite interval covers both. |
| `missing_outcome: unknown` overrules the sign of clicks only | No fix is possible. Positive outcomes that are lost at random give the same records as events, so only the operator can say which they are. Outcomes that are all equal get no interval either way. |
| With `zero`, outcomes on their way count as zero | No fix is possible within a token's 7 days, since a late outcome looks like silence until it comes. `--until` leaves out the latest requests. |
| Attempts that are not delivered are assumed harmless | Any harm that they do is in the estimate, and so in a plan's total value and in withdrawals. It is only booked to the delivered replies. Delivery is not random, so the two cannot be told apart. |

**Test.** `TestAPlanThatChangesOnlyWhichOutcomesGoMissingShowsNoGain` in `internal/value/uplift` is expected to fail.
