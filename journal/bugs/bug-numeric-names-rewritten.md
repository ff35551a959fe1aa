# A name that looked like a number was rewritten

**Found by:** A tester, which is a model, at 48a21cb.

**How it showed:** `4.10: {max_coverage: 0%}` under `segments` barred the segment `4.1`, and `02134` barred `1116`. The named segments got extra work.

**Cause:** The YAML library turns a key into a number, and back into text. Only values kept their spelling.

**Fix:** `keepSpelling` makes every scalar token text before parsing, so no key is ever a number. A stored configuration is read the same way. One that made sense only as numbers (`01` declared and `1` used) falls back to the old reading, in `config.Load`.

**Test:** `TestNamesStayAsWritten` in internal/ops/config.

**Cost:** a stored plan named `01` was the plan `1`, and is `01` after the upgrade.
