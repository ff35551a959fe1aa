# An instant error was taken for a store's round trip

**Found by:** A model, reading [the fix for large reads](bug-large-read-taken-for-distance.md).

**How it showed:** Only in a test. One error from an open circuit breaker became baseline's quickest read, so all of a distant store's reads would count as slow for a while.

**Cause:** Errors were timed, because a missing key can be one.

**Fix:** A Go process times a store's errors only until baseline has read it without one.

**Test:** `TestAnInstantErrorIsNotAStoresRoundTrip`.
