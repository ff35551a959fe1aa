# An HTTP/2 connection broke when an end lowered its header table and raised it again

- **Found by:** a tester, which is a model.
- **How it showed:** With Node at both ends, 5 of 5 connections were reset when the caller did so, and 4 of 5 when the server did.
- **Cause:** x/net's decoder refuses the second of the two size updates with which a block may open. And the front took up the backend's new size before the caller had acknowledged it.
- **Fix:** The front shares the proxy's decoder, which already took both (`conduit.BlockDecoder`). The backend's size binds from the caller's acknowledgement.
- **Test:** `TestEitherEndMayResizeItsTableOfHeaders` in `internal/client/front`.
- **Cost:** none.
