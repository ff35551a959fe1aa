# A key with no value was accepted, and text after a doubled `---` was dropped

**Found by:** A tester, which is a model, at 48a21cb.

**How it showed:** `draws:` with nothing after it drew on no cap, `minors:` listed a segment at 100%, and all after two `---` was ignored.

**Cause:** Only scalars were asked whether they had a value. The parser returns no document after an empty one.

**Fix:** `missingValue` refuses a null anywhere in the tree, and `secondDocument` reads the tokens and not the parser's documents. Both apply to `check`, `apply` and a first configuration. Stored configurations and rollbacks go through `config.Load`, which applies neither.

**Test:** `TestSlipsAreRefusedUnlessStored` in internal/ops/config.
