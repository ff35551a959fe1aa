# What the checker trusts, and how runs are recorded

## The problem

The system under test writes most of the evidence against it, and the lab kills the writers on purpose. A reply that was never written, or work that died with its
replica, would count in Ebb's favour. At full size a run is 19 million requests, and recording must not disturb a p99 that is judged to 10%.

## Requests are made again, not read

Each client has its own random stream, and a request is a function of its id and time. Any process can make any client's share (0.56 µs a request), and the checker
makes them all and joins the rows to them. A missing row is a failure, and the `true_value` column is ignored. One global stream would have been simpler, but every
client process would have had to make all 180,000 requests a second to find its own.

A trigger can move a `hot` event while the run is going. Arrivals are therefore drawn at a fixed ceiling rate and thinned, so the trace before the trigger does not depend on when it fires.

## The workers' log

Times are on a busy 32-core AMD EPYC VM (`go test ./lab/raw -run '^$' -bench .` still measures the first).

| Option | An entry costs | After SIGKILL |
|---|---|---|
| Buffered, gzipped CSV, as for requests | 442 ns (a request's row) | the last block is lost: just the work that a reclaim wasted |
| A `write` call an entry | 1,327 ns | all there |
| A shared mapping of a file | 36 ns | all there |

The mapping was chosen at first. The rig now sends each entry down a pipe to the lab's own process, which also outlives a kill. An entry is made when the work ends, so work that was under way at a kill is missing. Since an empty log would pass the decay and cap gates, an enhanced reply that no worker logged makes the verdict inconclusive.

## What went wrong

- The first checker took 35 s for a pair at 3,000 hosts. Checking the 57 million read-back rows came before the rankings and the oracle, and used one hash table of
  all records. With a table for each signer, running beside the rest, it took 23 s. Peak memory went from 7.8 to 8.5 GB, since the two now overlap.
- It first called latency inconclusive whenever over 1% of the control's requests failed, as the limit is then infinite. That would have made any scenario that
  takes reserved hosts away for a few seconds impossible to pass. It now does so only if most windows have no limit.
- `recover_s` needs a settled level. Taken only after the event, a slow recovery would set its own low mark, so it is the greater of the levels before and after.
- The YAML library cuts `2.5` to 2 for a whole number, and panics on `"5"` or `1e3` for a named float type. Fuzzing for 70,000 inputs found neither. A table of bad fields found the first,
  and saving the scenarios as other tools would found the second. A test now puts values of every type in each field.
