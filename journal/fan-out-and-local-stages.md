# Stages on all shards, and in the front end

**The problem.** Real requests read every shard, and many deep plans need only the front end's CPU. An order could name one shard, and every stage needed a gate.

## Which shards are "all"

The leader knows only the shards that have live gates. If "all" meant those, a dead shard would be left out of an answer that is labelled enhanced. So the request lists its shards.
The dispatcher gives the stage a leg on each, books all or none, and multiplies their chances. The leader raises the pool's mean price until an even share fits on the shard with the least room.

`bottleneck-shift` with `service: {fan_out: all}`, by `ebb lab sim FILE --pairs 3`. Every promise held in both rows, and p99 was 1.004 times the control's.

| `Split` makes | Deep replies | Harvest | Waste |
|---|---|---|---|
| As many parts as for one shard | 8.5% | 0.377 | 8.0% |
| No part of under about 1 ms on a shard (chosen) | 11.7% | 0.419 | 13.5% |

Four parts on four shards made 16 calls, and gates measured 10 ms for the stage. The same scenario without fan-out harvested 0.464 in one pair.

## Giving way in a front end

A gate counts baseline's calls. A front end's requests mostly wait, so their number says nothing of its CPU.
A thread at idle priority was not tried: Go's collector would wait for it while baseline starves it.
`Yield` reads the runtime's counts of running and runnable goroutines every 200 µs, and sleeps while they exceed the cores. Its effect on a loaded front end's p99 has not been measured.

## Older SDKs and relays

An SDK of 0.3 would run a store's plan without asking. It leaves a plan unused if a stage names no pool that it knows, so the new kinds of stage carry their pool in a new field.
A dispatcher's greeting says whether it knows them, and a new SDK sends such plans to no other.
