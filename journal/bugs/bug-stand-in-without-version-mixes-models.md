# A host with no version went unnoticed as an or: stage

- **Found by:** a tester, which is a model.
- **How it showed:** 264 of 503 enhanced replies had answers from two models of one pool.
- **Cause:** A gate named its own pool in an answer only if it stated a version. The caller noted the answer under the stage's first pool.
- **Fix:** A gate always names its pool.
- **Tests:** `TestAnAnswerNamesItsGatesPoolEvenWithNoVersion` in `gate`.
- **Cost:** The pool's name in every answer.
