# A size limit did not bound the configuration's cost

**Problem.** Timing every command (`bench/commands`) was expected to show a gap in `status` or `explain` with 128 segments and 1,024 shards. It did not: both
stay under 100 ms. The worst gap was a bad file well within the limit of 64 KiB. The same parser runs in the leader.

| 64 KiB of | Parsed first | Tokens checked first |
|---|---|---|
| `[` | 21.5 s, 6,377 MiB | 48 ms, 53 MiB |
| `- ` | 1.9 s, 1,681 MiB | 38 ms, 45 MiB |
| `{a: ` | 0.7 s, 611 MiB | 42 ms, 49 MiB |
| one long key over a long list | 0.5 s, 566 MiB | 38 ms, 46 MiB |

The YAML library stores each node's whole path as a string, so memory is the number of nodes times the length of a path. A test already fed it 32 KiB of `[`,
and passed, because it asked only for an error with a line.

**Choice.** Run the library's lexer, and refuse nesting over 10 or a scalar over 256 bytes before its parser sees them. Counting brackets alone would have missed
two of the four rows. The library's own depth limit is in its decoder, which runs after the memory is spent.

**A wrong guess.** Aliases looked like the danger. Nested 40 deep they are refused as unknown keys, and thousands under valid keys take 97 ms.
