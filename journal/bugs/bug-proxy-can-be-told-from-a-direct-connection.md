# What the proxy's baseline port still changes or lets through

**Found by** a review of the docs' own limits, by a model.

**How it showed.** By reading: the proxy passes `Ebb-*` headers in what it cannot read, and baseline can tell that it is there.

**Fixed.** A `Content-Length` that could not be read, such as `1, 1`, ended the reading at once, so an `Ebb-Extra` below it reached the backend. The rest of that head is read first
(`TestEbbsHeadersGoFromAHeadWithALengthThatCannotBeRead` in `internal/host/conduit`). A killed proxy [resets its connections](bug-drain-end-cuts-answer-cleanly.md), so its callers get an error and never a part of an answer.

The proxy also gave up on requests that default servers take: a line of 1 MiB and 4,000 bytes (net/http), a block of 2 MiB (grpc-go), and the lengths `+1` and `1, 1`.
It reads all of those, at up to 17 MiB of memory for a connection (`TestEbbsHeadersGoFromAllThatCommonServersTake`).

**Not fixed, and why.** Headers in malformed HTTP [were stopped later](bug-ebb-headers-pass-in-malformed-http.md). The rest follow from being a process in the path.

| What | Why |
|---|---|
| A backend that leaves a body unread takes it for the next request, `Ebb-*` headers included | A body must pass. The gate never trusts the header: extra work is known by its port. |
| A killed proxy fails the baseline in hand | The connections are its process's. |
| A backend that is down shows as a reset | The kernel accepts before the proxy dials. Closing the port while probes fail would refuse baseline for a backend that is only slow. |
| HTTP/2 is not translated for an HTTP/1 backend | Directly it would not work either, and translating [changed what the ends saw](../baseline-as-bytes.md). |
| A `grpc.Server`'s interceptors do not run on a gate | grpc-go does not let them be read back. `gate.Config.Interceptors` takes them. |
