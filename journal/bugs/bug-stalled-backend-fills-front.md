# The front kept the bodies of calls whose callers had left

- **Found by:** a tester, which is a model.
- **How it showed:** Behind a backend that was paused for 20 s, it grew from 53 to 1,488 MiB.
- **Cause:** A plan's copy of the body, and the upload's buffer, were freed only at baseline's answer.
- **Fix:** The copy goes when no plan can be served any more, or when a write to the backend has waited for a second. The buffer goes when the upload ends. The same load then left 161 MiB.
- **Tests:** `TestCallsThatWaitForAStalledBackendKeepNoBodiesOnceTheirCallersHaveLeft` in `internal/client/front`.
- **Cost:** A request whose upload stalls for a second gets no plan.
- **Left:** Each such call keeps two sockets until the backend wakes, since a caller that has closed only its sending half looks the same.

## An upload that its caller cut short

The test failed in 10 of 16 processes on crowded cores. There the caller had written only what the sockets take before it left, so no write waited and no race began, and the partial copy stayed until the backend answered. The copy now goes whenever an HTTP/1 upload ends unfinished. The test has a case that is cut short on purpose, which fails without that.
