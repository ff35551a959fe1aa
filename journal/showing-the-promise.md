# Showing the promise

`ebb status` says for each endpoint whether the latency promise is kept. The estimate is valid where harm is prompt. **It is not much tighter than the first one, since the coin's 1% of the time is the limit.** It now settles by looking further back. A model wrote the code, the tests and this entry. All figures are simulated.

## The problem

The old metric compared a pool's p99 at its gates with that of quiet periods. It was 0 in twelve real runs of twelve, left out holds, and needed gates on baseline's hosts.
[The first estimate from the trial's coin](only-a-coin-convicts.md) said "kept" in 4 runs of 40 after 400 s of a quiet cell, and forgot after ten minutes, so a small service would never have had an answer.

## The limit

All replies are counted, so the holds' part of the ratio has no error. The doubt is all in p99 with no extra work. At 1,500 requests/s, 400 s have 4,800 such requests, and 48 are past p99.
In the model those come in about 10 bunches, one for each queue that builds up. That leaves p99 a standard deviation of about 7%, against 8% of room. Only more time, more requests or more slices with the work off can change that. Each further 1% of slices costs 1% of the harvest.

## The options

After 400 s of `harmtest`'s cell at 1,500 requests/s, on seeds 1 to 60, which the design was then tuned on.

| Estimate | Quiet: held | Upper bound over the truth | Kept | Tail 60% slower: broken | At 150/s, after 1,500 s: upper bound |
|---|---|---|---|---|---|
| p99 of the slices that were off, and the range of 39 placebos | 57 | 19% | 11 | 59 | 50% |
| Their share over each time, with its variance from all the slices | 54 | 13% | 18 | 33 | 22% |

The second was chosen. It keeps five sums for each bin and needs no random draws, so four horizons, up to 36 hours, are cheap. It says "broken" less readily on purpose: at 1 in 40, a noisy endpoint would page several times a day.
The allowance below then took back much of its gain. On 40 other seeds, as shipped, **6 were kept where the first estimate had 4**, and 23 broken where it had 39. [The manual](../docs/promise.md#how-long-it-takes) has the time to each standing.

These were rejected on paper:

| Option | Why not |
|---|---|
| Held-out requests, for the holds' part | That part already has no error. They share hosts with the rest, so they show nothing of the other part. |
| The shift of the slowest tenth, taken for that of p99 | It would be several times as quick, and blind to a pause that strikes 2% of requests. That is the usual harm. |
| The cells' own coins | Their routine adds a fifth, and each cell would have to be reported apart. All cells are already pooled under the fleet's coin. |
| A lower bound of 1 for baseline's part | Extra work keeps cores awake, so it can make baseline quicker. |

## Against the lab's paired figures

`go test -run xxx -v -bench PromiseAgainstPairs/steady-180s -benchtime 20x ./lab/sim` runs the trial, and sets what the leader last said against the checker's ratios. `mass-reclaim` shares its seeds' traffic and coins with `steady`, so it adds little.

| Scenario | Runs | Paired p99 | p99: held, of those stated | Median: held | Kept |
|---|---|---|---|---|---|
| `steady`, 3 minutes | 20 | 1.00 to 1.01 | 16 of 17 | 20 | 6 |
| `mass-reclaim` | 10 | 1.00 to 1.01 | 7 of 7 | 10 | 2 |
| `busy-vms` | 10 | 1.00 to 1.01 | **None was stated** | 10 | 0 |
| `work-draws-steal` | 10 | 1.04 to 1.06 | 7 of 7 | 10 | 0 |
| `work-draws-steal-slowly` | 6 | **1.12 to 1.36** | 2 of 2 | 5 | 0 |

Three minutes are short: most of those intervals have only an upper bound. These runs are of 20 minutes.

| Scenario | Runs | Paired p99 | p99: held | Median: held | Kept |
|---|---|---|---|---|---|
| `steady` | 5 | 1.01 | 5 | 5 | 3 |
| `work-draws-steal-slowly` | 3 | 1.31 to 1.37 | **1** | **0** | 0, though one bound was 1.105 |
| The same, allowing for stolen time, on those seeds and one more | 4 | 1.17 to 1.52 | 4 | 4 | 0 |

The allowance raises the upper bounds by [5% for each 1%](stolen-time.md) that hypervisors take, from 1% on. Only the last row has it, and a later trial.
**No run said "broken", though all 13 of `work-draws-steal-slowly` were.** Its estimates there are about 1, since a slice undoes little of the harm.

## What failed

- **A false "kept", at twice the p99.** The first test on real servers had baselines take twice as long if a plan began at any time during them. A quarter of the slow requests of a slice that was off ran on into the next, so both p99s were the same. The model had no such requests.
  The interval now allows for the share of a request's time that is outside its slice. Counting only requests that begin early in a slice would be exact, and waste less, but needs a third sketch in each report and fails for a p99 over 160 ms.
- **Ties.** With all slow requests in one bin, reading a sum of squares in a straight line across it overstated the variance, and nothing was said in nine minutes.
- **Harm that lags is not seen.** With a lag of 5 s and p99 at 1.51 times, it says "kept", at 0.89 to 1.08. A slice takes away a 25th of that harm. Turns of several seconds in the routine would see it, at the same cost, but a fleet would get only one in ten minutes or so. That is the next thing to try.
