# An answer that ends with a requested close never ended

- **Found by:** a tester, which is a model.
- **How it showed:** Calls from `urllib` and in HTTP/1.0 hung through the front, if the backend stated no length.
- **Cause:** The front dropped `Connection: close`, so that it could lend the connection afterwards.
- **Fix:** It passes the request to close on.
- **Tests:** `TestAnAnswerThatEndsWithARequestedCloseEnds` in `internal/client/front`.
- **Elsewhere:** [The proxy's own calls hung likewise](bug-proxy-waits-for-close-that-it-never-asked-for.md).
