# Which sketch

## The problem

Baseline's times travel as mergeable histograms. The first one was written by hand: sorted slices of buckets and counts. A library should replace it if it costs no more on the request path, in relays or on the wire.

## Options

`go test -C bench ./sketches -run '^$' -bench . -cpu 1`, on a busy machine, so each time is the least of 12 runs and differences under twofold mean little. Sizes are exact. A usual client's report has 9 samples, and a relay's 9,000.

| Option | Add | A client's report: time, garbage, wire | A relay's, on the wire | Merging a client's |
|---|---|---|---|---|
| Sorted slices, by hand | 19 ns | 2.1 µs, 496 B, 30 B | 412 B | 850 ns |
| **DDSketch's mapping and paged store, in Ebb's message** | 11 ns | 1.1 µs, 591 B, 30 B | 412 B | 620 ns |
| A whole DDSketch, paged | 19 ns | 1.3 µs, 528 B, 12 B | 290 B | 210 ns |
| The same, dense | 37 ns | 2.5 µs, 1,876 B, 20 B | 244 B | 240 ns |
| The same, sparse | 61 ns | 2.2 µs, 614 B, 20 B | 400 B | 570 ns |
| HdrHistogram, two digits | 12 ns | 230 µs, 842 KB, 87 B | 611 B | 47 µs |

Metering a whole request went from 158 to 71 ns, and a gate's baseline call from 46 to 27 (`go test ./internal/control/meter -run '^$' -bench . -cpu 1`, least of 10, as noisy).

## The choice

The library's buckets and store, in the message that was already there. Its linear mapping with 32 buckets to an octave numbers them exactly as before, so reports from the first release still merge.

The library's own encoding would save 18 bytes a sketch, and was not taken. It would change the wire, and its decoder takes a peer's bucket numbers as they come, where Ebb's reports must stay bounded.
Quantiles are still interpolated by hand, because the library's move in steps of up to 3% and the cutoff reacts to 2%. So the file is no shorter. What is gone is the bit arithmetic and the insertion into sorted slices.
