# Intervals missed the truth for very skewed outcomes, and for few unequal users

**Found by** a tester, which is a model, and by `go run -C bench ./intervals`.

**How it showed.** With lognormal outcomes of sigma 2.5, 30 held-out requests and a plan that takes nine tenths, 79% of the 95% intervals held. With sigma 3, 56% did.
Equal arms of 300 held 75%. A sticky holdout of 20 users whose own means are lognormal held 82%, and one of 400 with hot users 87%. One of three users gets no interval, [as before](bug-harmful-plan-shown-as-sure-gain.md).

**Cause.** An arm that lacks its largest outcomes has too low a mean and too low a variance at once. Borrowing the other arm's variance is not enough, since that arm lacks its tail too.

**Fix.** An interval reaches at least as far as some more outcomes of the tail's size would move the mean. That size is the third moment over the variance.
The count is four times the variance of the outcomes' logarithms, from 6 to 40, since the logarithms show a heavy tail even in a sample that missed it.
The sticky table does the same for users (the holdout's are kept in 2,048 groups), and uses Student's t for their number. Nothing more is withheld.

**What failed.** The worst share that held, over sigmas up to 3, arms of 30 to 8,400 and factors of 0.1 to 3, with 300 or 400 trials each:

| Room | Worst |
|---|---|
| None | 47% |
| 6 outcomes | 62% |
| 14 outcomes, which already doubles some intervals at sigma 1 | 79% |
| 3 for each unit of the logarithms' variance | 89% |
| 4 for each | 92% |

Room by the skew of the 64 jackknife groups gave a large holdout only 90%, and made `TestIntervalsCoverTheTruth95TimesIn100` cover 99%, which it refuses.
Withholding by a sample's skew was not built: the samples that miss are the ones that look tame.

**Test.** `tail_test.go` in `internal/value/uplift`.

**Cost.** Wider intervals while an arm is small. With 300 held out of 6,000, the median width is about 1.5 times what it was at sigma 1.5, 3 times at sigma 2 and 9 times at sigma 3. Most then hold 99% of the time. A report takes up to 150 kB more for each segment with a large sticky holdout.

**Left.** Large outcomes that neither arm has had leave no trace, so no rule can allow for them short of withholding every interval (`TestAnIntervalAllowsForLargeOutcomesThatNeverCame`, expected to fail).
Twenty holdout users as unequal as sigma 1.5, with a plan that takes nine tenths, are at the edge: 374 of 400 hold in the test, and 366 did with other draws and a slightly narrower rule.
