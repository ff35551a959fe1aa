# A page could use the front's plans through DNS rebinding

- **Found by:** a review of the docs' own limits, by a model.
- **How it showed:** A request with `Host: page.example` and the same `Origin` is no cross-site request, so it got plans and tokens, and its `Ebb-` headers counted.
- **Cause:** The baseline port did not look at `Host`, as Ebb's other ports do.
- **Fix:** Such a request [gets baseline and nothing of Ebb's](bug-front-takes-cross-site-writes.md). A service may name any `Host`, for a proxy behind the front, so the rule covers only what a browser can send: a GET, or a request with an `Origin`.
  `Sec-Fetch-Site` is no help, since browsers leave it out for such a page.
- **Test:** `TestAPageThatRebindsItsNameGetsBaseline` in `internal/client/front`.
- **Cost:** a service on loopback that sends GETs under a name other than `localhost` gets no plan until it uses an address. `Ebb-Error` says so.
