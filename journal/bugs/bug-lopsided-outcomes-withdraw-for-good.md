# Lopsided outcomes fixed a plan's fate for a week

**Found by** a tester, which is a model.

**How it showed.** A plan was withdrawn, and one arm lost more outcomes than the other. The plan recovered and the loss ended, but the estimate stayed withheld, so the plan never returned.
The other way round, a harmful plan could not be withdrawn while its estimate was withheld (K18).

**Cause.** The test for lopsidedness summed a week of requests. A withdrawn plan gets 1% of them, so new evidence never outweighed the old. And a withheld estimate said nothing at all, however large the effect.

**Fix.** Two rules, in `internal/value/uplift/lopsided.go`.

- A lopsided cell is looked at afresh. Once the fresh look shows, by three standard errors, that the shortfall has more than halved, the cell drops its old evidence and is measured again.
- While the loss goes on, the estimate is bounded by giving the outcomes that one arm lacks the worst and the best usual values, or zero. A gain or a harm that survives this is acted on.

**Not chosen.** Testing only the time since the last change in the effect. That time is often short, so each false change would let a biased estimate through.

**Test.** `lopsided_test.go` in `internal/value/uplift`, and `TestWhatLopsidedOutcomesCannotExplainIsActedOn` in `internal/control/policy`.

**Cost.** Two fields in `Estimate`, which an older controller ignores. A cell forgets its evidence when a loss ends.

**Left.** While the loss goes on, a gain that the lost outcomes could cancel lifts no withdrawal: the same records fit a plan that still harms.
