# With a stalled backend, the front outlasted --drain

- **Found by:** a tester, which is a model.
- **How it showed:** With `--drain 4s` it was still running after 30 s.
- **Cause:** The front's end did not end a dial.
- **Fix:** [Every dial](bug-abandoned-calls-run-later.md) runs under the front's context.
- **Tests:** `TestAFrontClosesWhileItsDialsStall` in `internal/client/front`.
