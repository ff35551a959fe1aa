# A test of ebbhttp logged "invalid concurrent Body.Read call"

**Found by:** A model, in the output of `go test -v ./ebbhttp`.

**How it showed:** Two panics were logged, and the test passed.

**Cause:** They came from the plain net/http server that `TestHandlersAndClientsActAsUnderNetHTTP` compares with, which runs none of Ebb. One handler turned on full duplex and left its body unread. The server then panicked as it looked for the next request.

**Fix:** The plain server keeps no connection for that handler, which still leaves its body unread. Twenty runs logged no panic. No baseline was at risk.
