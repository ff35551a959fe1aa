# A request for an upgrade hung if its body looked like HTTP

- **Found by:** a tester, which is a model.
- **How it showed:** A chunked POST with `Upgrade`, whose body had ` HTTP/1.`, got no answer.
- **Cause:** The body went through the filter that keeps a second request back until the upgrade's answer, which waited for the body.
- **Fix:** The request's own body is read and passed on first.
- **What failed:** The first fix covered only a body with a length.
- **Tests:** `TestTheBodyOfARequestForAnUpgradeWaitsForNothing` in `internal/client/front`.
