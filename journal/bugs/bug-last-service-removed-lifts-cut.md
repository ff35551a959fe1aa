# Removing the last named service lifted a cut for harm to it

**Found by:** A tester, which is a model, at af91bf8d.

**How it showed:** Inside its rest, the plan went from under 30 attempts a second to 154, and requests failed.

**Cause:** The new governor of harm across services was dropped once one service was left, and its cuts with it.

**Fix:** The service that is left takes them as its own.

**Test:** `TestACutForAnotherServiceOutlastsTheLastNamedService` in internal/control/services.
