# A copied handler forwarded priced work twice

**Found by** a tester, which is a model, reading the code. A test of the dispatcher repeated it.

**How it showed.** A step with no draws of its own was copied and rescued, though its handler forwarded to a stage on a cap with a price. Each copy then drew. The cap itself held.

**Cause.** [The rule](bug-rescue-copies-priced-work.md) looked only at the step's own stage.

**Fix.** No step of a plan is copied unless the plan itself has called each of its priced stages in the last 10 s, and no handler has.

**Test.** `TestAHandlerThatMayForwardPricedWorkIsNotCopied` in `internal/dispatch`.

**Cost.** Such plans lose their copies while the cap has a price. If a plan calls the stage too, or the handler is two tiers down, the dispatcher knows only once it has had a forwarded call itself.

**Rejected, and not built.** Copying nothing of a plan with any priced stage, which costs the usual plan whose last stage is capped. Having the gate say so when a handler forwards, by when the copy may have left.
