# `Ebb-` headers passed the proxy in malformed HTTP

**Found by** [a review of the docs' own limits](bug-proxy-can-be-told-from-a-direct-connection.md), by a model.

**How it showed.** `Ebb-Extra: 1` reached the backend below a request line with a tab in it, which Python's server takes.

**Cause.** Once the proxy could not read a connection, it copied the rest.

**Fix.** A request line may have any white space. After what still cannot be read, a line like an `Ebb-` header resets a connection that began as HTTP/1, before its colon has passed.
To take the line out could change a body, and to list what each server tolerates would never end. Binary protocols and tunnels are copied as before.

**Tests.** `TestEbbsHeadersGoFromMalformedHTTP` and `TestWhatOnlyLooksLikeEbbsHeadersPassesUnread` in `internal/host/conduit`.

**Cost.** A malformed request with such a line fails, where the backend might have served it.
