# After an early refusal, the next request failed more often through the front

- **Found by:** a tester, which is a model, who saw 10 failures against 2 directly and did not isolate them.
- **How it showed:** Three callers (Python's `requests`, Node and Go) alternated refused and accepted requests of 2 KB, 300 KB and 3 MB, against four servers, 200 of each.
  The front did worse only with a server that closes after its 401 without saying so, and only in the request that follows: 29 failures against 7 at 300 KB with Go. The refused requests themselves failed less often, since the front takes more of the upload.
  A second tester found gunicorn no worse through the front than directly (55 failures against 68), so the first report may have been that race alone.
- **Cause:** The next request races the backend's close. The front passes the answer on at once and the close one wake-up later, which widens the gap.
- **Fix:** After three such closes in a row for one status, a refusal on a route waits up to 5 ms for the close, and then says `Connection: close`. One that is not followed by a close ends the habit. The following requests then had no failure, with any caller or size, against 0 to 200 directly.
- **What failed:** Saying so whenever the close had already come. `TestBaselineIsTheSameByteForByte` asks that a lone refusal pass unchanged.
- **Test:** `TestARefusalSaysThatTheBackendClosesBehindIt` in `internal/client/front`.
- **Left:** The first three such refusals race as before, and so do answers off the routes and behind the proxy, which are never changed. The backend loses that race directly too.
