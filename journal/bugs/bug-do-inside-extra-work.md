# `Do` inside extra work raised the cutoff of real requests

**Found by:** A tester, which is a model, at 48a21cb.

**How it showed:** A handler that serves both kinds called `Do`. Its baseline calls had a p99 of 55 ms, against 22 ms without extra work.

**Cause:** `Do` measured extra work's times as baseline's. It also started plans, and issued tokens for replies that no user sees.

**Fix:** In a context of extra work, `Do` runs baseline alone and measures nothing. The same load then gave 21.8 against 21.5 ms.

**Test:** `TestDoInsideExtraWorkRunsBaselineAndMeasuresNothing`.
