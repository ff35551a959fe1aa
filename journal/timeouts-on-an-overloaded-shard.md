# Timeouts on an overloaded shard

## The problem

`ebb lab sim bench/scenarios/random-9400249.yaml --hosts 12` times out 1,455 requests, against 1,397 in the control. At that size there are two shards, so the schedule's `hot` event sends 74% of requests to one core, which cannot serve them.

## The cause

The shard's gate closes within about a second, and the first timeout comes four seconds later. By then its queue is 0.5 to 2.5 ms longer than the control's, of 1,000 ms.
Up to 2 ms of that arises before the gate closes. The rest grows by about 0.1 ms a second, which is what the dispatcher's pings cost.

The queue then stays at the timeout, since abandoned calls cost almost nothing. Hundreds of requests end within a few milliseconds of it, and any disturbance moves tens of them across, in either direction.

| Comparison, one pair for each seed | Difference in timeouts |
|---|---|
| Treated less control, in the 15 of 24 seeds (940010, 940020, ..., 9400240) that have any | From -26 to +57. Eight have fewer and seven more. In all, 117 more than 10,660, with a standard error of 105. |
| No extra work (`--null`), with `--client-message-cost` 25 µs less 26 µs, on five of those seeds | -9, +3, +15, -15, +40 |

So one microsecond on another machine does about as much as Ebb. No lasting excess is shown, and one of up to 3% is not ruled out.

## Options

| Option | Why not |
|---|---|
| No pings to a closed gate | It saves one call's CPU in about 15 s, and the dispatcher would not learn that it had lost the gate. |
| Closing sooner | Nothing shows an overload before its queue does, and the messages sent until then are already in that queue. |

Neither was built. Any design that sends a reserved host a message has this limit. The gate is unchanged, so the schedule still fails.

## The test

`TestKeptSchedulesTimeOutNoMoreOnAShardThatBaselineOverloads` is expected to fail. It fails outright if any failure is no timeout, or if there are over 3% more after up to 24 pairs. One pair has 5.3% more, three have 3.1%, six 0.5% and nine 1.1%.
