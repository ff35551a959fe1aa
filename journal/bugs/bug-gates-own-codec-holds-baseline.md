# The gate compressed answers without yielding

- **Found by:** a tester, which is a model.
- **How it showed:** On one core, under four plans a second that fetched 120 KiB with gzip took p99 to between 1.12 and 1.16 times its own.
- **Cause:** Compression ran outside the handler, in one piece.
- **Fix:** The compressor and the decompressor are fed 1 KiB at a time, with a `Yield` before each. That goes for calls that a handler forwards too. p99 then rose by over 10% in none of 11 pairs, and was 1.00 times at the median (one run).
- **Tests:** `TestTheCompressionOfAnAnswerStandsStillWhileBaselineRuns` in `gate`.

## Protobuf

The library codes a message in one call: 5 ms to decode 20,000 small values. `internal/wire/piecewise` now gives it a piece at a time, with a `Yield` between them.
Decoding cuts the bytes between fields and merges each 2 KiB. Encoding walks the message by reflection, down to parts of 256 values, since even its size takes a whole pass to learn.

| 20,000 values | Decode whole | In pieces | Encode whole | In pieces |
|---|---|---|---|---|
| Messages | 5.4 ms | 5.3 ms | 2.4 ms | 10.7 ms |
| A map | 11.3 ms | 11.5 ms | 6.9 ms | 34 ms |
| Integers | 0.14 ms | 0.30 ms | 0.13 ms | 3.0 ms |
| Strings | 1.1 ms | 1.3 ms | 0.2 ms | 4.6 ms |

These are single runs on shared cores (`go test ./internal/wire/piecewise -run '^$' -bench Coding`). A message of ten values takes 0.4 to 6 µs longer to encode.

- **Cost:** So only a gate that shares its cores with baseline codes in pieces, and a list of under about 8,000 scalars stays whole.
- **Left whole:** One string, bytes field or list of floats, which is a copy, and any codec of the user's own.
- **Tests:** `TestTheCodingOfALargeMessageYields` in `internal/wire/lanewire`. `TestPiecesMeanWhatTheLibraryWouldHaveCoded` compares random and damaged messages with the library's results.
