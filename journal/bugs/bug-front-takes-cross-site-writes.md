# A page of another site could use the front's plans

- **Found by:** a tester, which is a model.
- **How it showed:** A POST with `Sec-Fetch-Site: cross-site` was treated like any other, though the docs said that the HTTP ports refuse it.
- **Cause:** The front had no such check. Its caller is on loopback, so the page's `Ebb-` headers counted too.
- **Fix:** Baseline must pass unchanged, so the request is not refused. Whatever its method, it gets baseline and nothing of Ebb's: no plan, no token, and no effect from its headers. The docs say so.
- **Test:** `TestWhatMustStayBaseline` in `internal/client/front`.
- **Cost:** a service that copies a browser's `Sec-Fetch-Site` or a foreign `Origin` onto its model calls gets no plan until it drops them. `Ebb-Error` says so.
