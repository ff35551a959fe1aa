# The agent's port kept none of the stated limits

**Found by:** A tester, which is a model.

**How it showed:** It took 900 KB of headers, and 64 stalled batches or 1,100 idle connections stopped all outcomes.

**Cause:** It had an `http.Server` of its own.

**Fix:** It uses `transport.Config.HTTPServer`. Sessions are never displaced by new connections.

**Tests:** `TestThePortBoundsHeadersAndTime`.
