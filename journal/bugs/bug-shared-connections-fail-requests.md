# The front's pool failed requests that a direct connection serves

**Found by** a tester, which is a model. Each figure is from one run.

| How it showed | Cause | Fix | Afterwards |
|---|---|---|---|
| 58 of 6,543 good POSTs were reset while other callers got 500s from uvicorn | uvicorn closes after such an error without saying so, and the pool gave that connection to any waiting request. | A request that cannot be repeated takes only a connection that no other caller has used. Every handover goes through one test of fitness. | 0 of 6,682 |
| 6 of 222 POSTs were reset at a Node server's idle limit | The front hid `Keep-Alive` from the caller, and did not heed it itself. | Such a request avoids a connection from half a second before that limit. | 0 of 218 |
| An early 401 or 413 became a broken pipe during an upload of 1.2 s | net/http ends a chunked answer only when the handler returns, so the front stopped the upload after 250 ms. | The front writes the last chunk itself, or closes its sending half, and passes the rest on. | 0 of 16 cases differ |

**Not chosen.** Closing a connection after each error would miss a server that closes after a 200, as when a background task fails. Passing `Keep-Alive` on would not do, since a hold makes the backend's connection idle for longer than the caller's.

**Left.** When a dial fails, any open connection stands in for it, since the request would fail otherwise.

**Tests.** `TestARequestWithSideEffects...` and `TestAnUploadOutlastsItsAnswerForAsLongAsTheBackendReads` in `internal/client/front`.
