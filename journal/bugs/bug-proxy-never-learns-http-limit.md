# The proxy learned no limit from refusals over HTTP/1

- **Found by:** a tester, which is a model.
- **How it showed:** With `--slots 12` before a server that takes 3 calls, 104 of 1,021 baseline calls were refused, with no fall over time.
- **Cause:** Such refusals were ignored, since applications also give them for reasons of their own.
- **Fix:** Four in a row beside Ebb's own calls, with no call served behind as many in between, lower the limit. Then 4 calls were refused at the start, and none later.
- **Tests:** `TestRefusalsThatComeOnlyWhenTheServerIsFullTeachItsLimit` in `internal/host/admission`, and `TestAFewRefusalsOverHTTP1TeachTheBackendsLimit` in `internal/host/proxy`.
