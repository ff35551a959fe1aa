# A timeout by SIGALRM could deadlock the Python client

**Found by:** A tester, which is a model.

**How it showed:** After some hundred timeouts, a request hung before its baseline.

**Cause:** The exception left a lock held, and could cut the stream in the middle of a frame. A handler's `TimeoutError` passed for the socket's.

**Fix:** Any exception in a read or a write ends the session, which is dialled again. Nothing waits for that lock, and a request is ended however `do` is left. A first guess, that `with lock` is safe, failed on Python 3.14.

**Tests:** `test_a_handler_that_raises_after_any_call_hangs_nothing_and_is_not_swallowed`, which raises at each point in turn.
