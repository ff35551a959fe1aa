# The gate compressed answers without yielding

- **Found by:** a tester, which is a model.
- **How it showed:** On one core, under four plans a second that fetched 120 KiB with gzip took p99 to between 1.12 and 1.16 times its own.
- **Cause:** Compression ran outside the handler, in one piece.
- **Fix:** The compressor and the decompressor are fed 1 KiB at a time, with a `Yield` before each. That goes for calls that a handler forwards too. p99 then rose by over 10% in none of 11 pairs, and was 1.00 times at the median (one run).
- **Tests:** `TestTheCompressionOfAnAnswerStandsStillWhileBaselineRuns` in `gate`.
- **Left:** Protobuf encodes and decodes a message in one piece. `TestTheCodingOfALargeMessageYields` in `internal/wire/lanewire` shows it, and is expected to fail. No fix has been tried.
