# The front turned padding into empty DATA frames

- **Found by:** a tester, which is a model.
- **How it showed:** Node's client ended the connection after 1,001 answers from a server that pads, with `ERR_HTTP2_TOO_MANY_INVALID_FRAMES`.
- **Cause:** A frame of padding alone was passed on without its padding. On a gRPC route it also counted as a failure of baseline.
- **Fix:** A frame with no data that does not end its stream is refunded and dropped.
- **Test:** `TestPaddingAloneIsNotPassedOn` in `internal/client/front`.
- **Cost:** none.
