# An idle WebSocket counted as a baseline request

**Found by:** A model.

**How it showed, and cause:** `ebbhttp.Middleware` counted a call until its handler returned, so each open WebSocket kept a core or a slot.

**Fix:** The call ends when its handler takes the connection. A handler that computes for a message must count that with `g.Baseline()`.

**Test:** `TestAnOpenWebSocketIsNoRequestInProgress`.
