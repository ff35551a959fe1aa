# An idle WebSocket counted as a baseline request

**Found by:** A model.

**How it showed, and cause:** `ebbhttp.Middleware` counted a call until its handler returned, so each open WebSocket kept a core or a slot.

**Fix:** Such a request [is not counted](bug-middleware-hides-its-writers-methods.md). A handler that computes for a message must count that with `g.Baseline()`.

**Test:** `TestAnOpenWebSocketIsNoRequestInProgress`.
