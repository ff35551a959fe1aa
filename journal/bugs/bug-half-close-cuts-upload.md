# The proxy's half-close cut an upload, and freed its slot early

- **Found by:** a tester, which is a model. [The half-close](bug-proxy-waits-for-close-that-it-never-asked-for.md) caused it, so no release has it.
- **How it showed:** A handler sent a head with no length before it read a warm-up of 8 MiB. All 45 uploads were cut, all but the first ran beside another under `--slots 1`, and the backend was never ready.
- **Cause:** The proxy closed its sending half as soon as the head came. The write then failed, which ended the call.
- **Fix:** The half-close also waits for the request's last byte. The answer is read meanwhile, since its server may not read until it has written.
- **Rejected, by reading:** `httptrace`'s `WroteRequest` alone, which comes before the end of a chunked body is flushed.
- **Test:** `TestAnAnswerThatStatesNoEndDoesNotCutItsUpload` in `internal/host/proxy`.
