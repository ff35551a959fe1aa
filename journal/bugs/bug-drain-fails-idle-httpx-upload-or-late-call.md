# A drain failed an idle httpx caller's upload, or its late call

- **Found by:** a tester, which is a model, while trying to break a fix.
- **How it showed:** 10 of 10 idle HTTP/2 callers failed a next call that was over 64 KiB, or came just after the front had exited.
- **Cause:** The front relied on httpx to repeat a refused call. It does not while it waits for window, or after a failed write.
- **Fix:** A caller that replies to no ping has 5 s to call again, and then gets the GOAWAY behind that answer. The drain waits for that. After 5 s, httpx drops an idle connection by default.
- **Test:** `TestADrainWaitsForASilentCallersNextCall` in `internal/client/front`.
- **Left:** Both failures remain with a longer `keepalive_expiry`, or a `--drain` under 20 s.
- **Cost:** A drain with such a caller takes 9 s, where it took 3.
