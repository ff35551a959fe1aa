# With services, status did not point out a misspelt segment

**Found by:** A tester, which is a model, at 8d8512fb.

**How it showed:** `minros: {max_coverage: 0%}` got no note, while minors were served.

**Cause:** A name may be meant for another service, so no service checked any.

**Fix:** Common names are checked against all services' requests, and a service's own endpoints against its own.

**Test:** `TestNamesThatNoServiceUsesArePointedOut` in internal/control/services.
