# Plans could not read an HTTPS store that offers HTTP/2

**Found by:** A tester, which is a model, at 8d8512fb.

**How it showed:** Every read failed with `malformed HTTP response`.

**Cause:** The clone of a plain transport offers HTTP/2, and speaks only HTTP/1. After `http2.ConfigureTransport`, a clone shares baseline's connections instead.

**Fix:** If baseline speaks HTTP/2, the clone sets up its own.

**Tests:** `TestPlansReadAnHTTP2StoreOnConnectionsOfTheirOwn` in ebbhttp.
