# A feed that the front scores in many calls mixes two models (open)

- **Found by:** a tester, which is a model.
- **How it shows:** Of 147 feeds of 24 calls with one `Ebb-User`, 146 had scores from both models. Each answer's label is true.
- **Cause:** The front decides for each call. In the case, every baseline answer was a holdout.
- **Tried:** One random number for all of a user's calls until a second passes without one (`bench/patches/one-coin-for-a-feed.patch`). None of 162 feeds then mixed, in one run with no fault.
  It is not used, for two reasons. A late, refused or crowded plan still mixes a feed, so it would only hide the fault in calm times.
  And the estimates take each request's coin to be independent (`internal/value/uplift/evidence.go`). With one coin and one outcome for 24 tokens, intervals would be up to 4.9 times too narrow, by arithmetic.
- **Why no front can fix it:** Let a feed's first call be answered by the plan, and the pool be reclaimed before the second is sent. The second can get baseline's answer, which mixes, or wait or fail, which harms baseline.
  The first cannot be held for it, since the caller may send the second only after that answer. So the only safe rule is to enhance no call of such a feed, which `Ebb-Exclude` does. The choice belongs where the feed is put together, in the SDK or the agent's clients.
- **Test:** `TestAFeedThatIsScoredInSeveralCallsHasOneModelsScores` in `internal/client/front`, expected to fail.
