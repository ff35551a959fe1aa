# An answer that ends with a requested close never ended

- **Found by:** a tester, which is a model.
- **How it showed:** Calls from `urllib` and in HTTP/1.0 hung through the front, if the backend stated no length.
- **Cause:** The front dropped `Connection: close`, so that it could lend the connection afterwards.
- **Fix:** It passes the request to close on.
- **Tests:** `TestAnAnswerThatEndsWithARequestedCloseEnds` in `internal/client/front`.
- **Left:** The proxy's own calls still ask for no close. An answer that ends with one cannot be told from one that was cut short, so the manual asks for a length.
