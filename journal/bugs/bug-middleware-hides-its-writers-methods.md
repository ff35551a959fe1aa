# `ebbhttp.Middleware` failed requests that had an `Upgrade` header

**Found by:** A tester, which is a model.

**How it showed:** Under gin, `c.Stream` panicked for Java's client, which offers `h2c` with every request. No WebSocket of coder/websocket completed its handshake. And where `h2c.NewHandler` was inside Middleware, none of an upgraded connection's requests was counted.

**Cause:** [The fix for idle WebSockets](bug-middleware-counts-idle-websockets.md) wrapped the writer to see it hijacked. That hid `CloseNotify`, and gin's own `WriteHeaderNow`.

**Fix:** Nothing is wrapped. A request for a tunnel or another protocol is not counted at all, and an offer of `h2c` or TLS is an ordinary request.

**Rejected:** Passing on more methods. Any framework may have its own.

**Test:** `TestMiddlewareHidesNothingOfAWriterAndCountsARequestThatOnlyOffersAnUpgrade`.

**Cost:** Such an `h2c` connection counts as one endless request, as in 0.4, so Middleware belongs inside that handler. Extra work does not give way to a WebSocket's handshake.
