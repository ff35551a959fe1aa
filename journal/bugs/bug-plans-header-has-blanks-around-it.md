# A plan's header reached HTTP/2 callers with blanks around its value

- **Found by:** a tester, which is a model, as a lead. No failed call was shown.
- **Cause:** A Go gate's handler can set any value, and the front passed it on. HTTP/1 drops such blanks, but in HTTP/2 they make the answer malformed, which a strict caller fails.
- **Fix:** They are trimmed from a plan's headers and trailers. Baseline's pass unchanged. Nothing else was tried.
- **Test:** `TestAPlansHeadersReachHTTP2WithNoBlanksAroundThem` in `internal/client/front`.
