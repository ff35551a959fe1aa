# A held answer offered a connection that the backend had closed

- **Found by:** a tester, which is a model.
- **How it showed:** With a backend that closes idle connections after 2 s and a plan of 2.7 s, 250 of 624 back-to-back requests failed with `ECONNRESET`.
- **Cause:** To the backend the connection is idle during a hold. The answer still said what baseline's head had said before it.
- **Fix:** An answer with a plan says `Connection: close` if the backend has closed, or if it was held for over 100 ms, since the close may be about to come. Over HTTP/2 a GOAWAY ends the holds, and follows their answers.
- **Test:** `TestAHeldAnswerDoesNotOfferAConnectionThatTheBackendMayHaveClosed`, `TestAHoldEndsBeforeItWouldCostTheCallerAnything` in `internal/client/front`.
- **Changed tests:** `TestBaselineIsTheSameByteForByte` closes the backend right after its last answer, so it allows that one header there. `TestAnEnhancedAnswerSaysWhenTheBackendCloses` lost the case in which a cut-off baseline was replaced, and `TestABaselineThatIsCutShortIsNotReplaced` asserts the opposite.
- **Cost:** a new connection after each long hold, which [timed baseline out](bug-holds-make-callers-reconnect.md) until the limits were changed.
