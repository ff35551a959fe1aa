# What each caller pays when 32 cores call at once

## The problem

The aims are 200 ns to decide, 2 µs for a `Do` that attempts nothing, and 1 µs for the gate. One core met all three. With 32 cores calling, each paid 235 ns, 13 µs and 3.5 µs.

All figures are from a 32-core AMD EPYC VM with nothing else running in it. Its machine has other tenants: the old `Decide` took 148 ns on one core in one run and 279 in another, and 236 to 306 on 32.
So compare within a row of a table, not across tables. [docs/speed.md](../docs/speed.md#what-a-request-pays) has the commands.

## The gate's count of baseline calls

A call that begins must know the total, to tell whether extra work has to give way. `go test -C bench ./contention -run '^$' -bench . -cpu 1,32`, one run, for a bare beginning and end:

| Design | One core | 32 cores | |
|---|---|---|---|
| One word | 13 ns | 745 ns | Exact. The real one took three to five such writes a call. |
| Stripes, with no total | 28 ns | 57 ns | Cannot give way at once, or integrate the time for which calls found no core. |
| Stripes, summed by each call | 1,071 ns | 25,850 ns | With locks. Atomics would be quicker, but each sum still misses the cache once a core. |

A slot for each core was ruled out on paper: once calls outnumber cores, all of them scan the slots and then meet on one overflow word.

**The choice: keep the word, and let a core in a rush stay counted.** The word is a queue only at millions of calls a second. At such rates a core's pauses are too short for a slice of extra work, so nothing is lost by counting them as baseline.
After 16 ends within 20 µs of one another, an end leaves its count in place and the core's next call takes it over. A timer returns what is left, stamped with the time at which the call really ended. The count can only be too high, so the gate gives way no later than before.
The streak is there because `Waiting` followed by `End` makes two quick ends on an idle host.

Also, the dispatcher used to be woken by every call while any extra work was present. The scheduler now publishes how many calls fit beside its jobs, and calls within that number wake nobody.

The whole gate on 32 cores, old and new in one run (mean ns a call; the clock was later made cheaper, too):

| Length of a call | No extra work | A job, and room for it | A job, and no room |
|---|---|---|---|
| 0 | 1,862 → 298 | 2,679 → 298 | 2,018 → 302 |
| 5 µs | 863 → 332 | 1,090 → 350 | 994 → 354 |
| 25 µs | 608 → 555 | 599 → 566 | 634 → 586 |
| 1 ms | 1,151 → 1,140 | 1,155 → 1,327 | 962 → 1,043 |

We expected long calls to be the cheap case. They are the dearest, even with one caller (up to 1 µs on a busy machine), which points to cold caches and not to sharing. Timing calls with one reading of the clock and not two, in a quieter run, left them at 0.8 to 1.0 µs.

**Not met:** a call that must wake the dispatcher while its thread sleeps pays for the system call: 4.7 µs on average, 1.1 at the median, 40 at p99 (`Baseline/waking/1ms`, one run). A benchmark that fills every processor never shows this.
Computing jobs could notice a beginning at their next `Yield`, with no wake-up. But an end must wake somebody to resume a paused job, so that would only halve it. It was not built.

## Do

Every token took the lock of one queue, and one counter for its ID. Offering a token to a bounded queue:

| Design | One core | 32 cores |
|---|---|---|
| A mutex and a slice | 19 ns | 2,010 ns |
| A channel to a background goroutine | 10 ns | 584 ns |
| **Stripes, with one word for the bound** | | 4% of `Do` or less in profiles |

The word is only read once the queue is full, so it is written at most 8,192 times a renewal. What finds no room is counted, as before. Signing cannot move to the background, since the caller is given the token.

IDs come in blocks of 64 that stay with a stripe. A `sync.Pool` would drop its blocks at a collection, and the ledger's bitmap needs IDs to be dense.

| Step | 32 cores, a token on each reply |
|---|---|
| Before, with this benchmark | 24 to 25 µs |
| Striped queue, IDs and tally; the request kept on the stack | 3.2 µs, under the profiler |
| One reading of the clock for baseline's end; the client's pace no longer rewrites a word that all decisions read | 2.6 to 2.9 µs |
| The same with `GOGC=3200` | 1.9 µs, against 3.0 beside it; both with the harness's counter in them |
| As shipped, once `max_tokens` has thinned the tokens | 1.0 µs |

What is left over 2 µs is the collection of the tokens themselves, over 1 GB a second on a small heap. Two HMACs are a quarter of the CPU. A cheaper keyed hash would change every user's hash and the token's format, and was not tried.

The old benchmark also misled: its baselines took no time, which can leave a client with no cutoff and little to decide, and 5% of its requests made an attempt.

## Deciding

It shares nothing that is written, yet is 1.6 times slower on 32 cores than on one. That fits two virtual cores to a physical one, which the VM does not reveal. So the only remedy was less work, and the profile was flat.

| Step | Best of 12 on one core |
|---|---|
| Before | 165 ns |
| Each shard's charges worked out when the terms are compiled; room cleared for 4 plans and not 16 | 130 ns |
| Hints read in one pass; up to 4 names compared and not hashed | 126 ns |

Run beside the old code on 32 cores, the result takes 0.74 to 0.78 of its time: 181 to 185 ns against 236 to 243 when the machine was quiet, and 221 to 231 against 290 when it was not.
A client that knows of a loss cannot use the compiled charges, and pays 209 ns at best until the next terms.

## One way to stripe

The SDK's tally picked one of 16 stripes at random, so cores kept trading cache lines. The meters kept to one stripe for each processor, found through a `sync.Pool`. The second way is now package `stripe`, and serves the tally, the meters, the signer, the queue and the gate.
