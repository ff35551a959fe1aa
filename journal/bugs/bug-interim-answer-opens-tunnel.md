# The front took 100 Continue for a granted upgrade

- **Found by:** a tester, which is a model.
- **How it showed:** After one request with `Upgrade` and `Expect`, ten more on its connection had no label, and their `Ebb-` headers reached the model.
- **Cause:** Only the first digit of the status was read.
- **Fix:** Informational answers are passed on, and only 101, or 2xx to `CONNECT`, opens a tunnel. A declined upgrade on a route is labelled.
- **Tests:** `TestAnInterimAnswerGrantsNoUpgrade` in `internal/client/front`.
