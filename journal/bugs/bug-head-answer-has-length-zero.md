# A plan saw a length of 0 in an answer to HEAD that stated none

- **Found by:** a developer, which is a model, while following a lead that answers to HEAD lose their `Content-Length` in the front or the proxy.
- **The lead did not repeat.** curl got the same status and length directly, through the front and through `--baseline`: in HTTP/1.0, 1.1 and 2, for 5 bytes, 5 MB, no length and a 304. The front takes no route for HEAD, and the proxy keeps the length of extra work too.
- **How it showed:** Through `ebbhttp.Stage`, `Response.ContentLength` was 0 where net/http has -1, for unknown.
- **Cause:** It was the length of the body, unless a header said otherwise.
- **Fix:** For HEAD, only the header counts.
- **Tests:** `TestAnAnswerToHEADHasTheLengthThatItsHandlerGave` in `ebbhttp`. `TestAnAnswerToHEADKeepsItsLength` in `internal/host/proxy` passed before too.
- **Cost:** None.
