# Simulating real fleets

## The problem

Every simulated result up to 0.3 was for copies of one cell. Simulated gates never reported stolen time, and clients never reported a failed baseline,
so no random schedule could trip the guards that read those. This entry has the design of the scenario fields and their models. [The scores](fleet-scores.md) and [the speed](simulator-speed.md) have their own.

## Keeping the old results

Two tests pin digests of the older scenarios' traces, and their oracle's values, to figures taken from 0.3's own code. With 0.3's decision code under the new simulator, `steady` gave
the same harvest, coverage and worst window as the released program: 0.654, 0.336 and 1.037. Two choices follow from keeping it so.

- The cost of a message was measured with 8 bytes a candidate, so only bytes beyond those are charged by the byte.
- "Four shards by default" would have made `steady --hosts 6` bad input, and changed its trace at 40 hosts. So that default applies only to a scenario with zones, formed cells, fan-out, a store or zone scope.

## Choices in the scenario language

| Question | Choice | Why not the other |
|---|---|---|
| How do a lost zone's requests move? | They are drawn as extra arrivals of the clients that serve them. | Keeping their ids would be the same Poisson process, but every reader of an id would need to know where it went. |
| What does a `reclaim` of a zone take? | Its replicas. | With all its hosts gone and its clients alive, the control fails every request. |
| Can `pick` take servers? | Yes, so the fleet now says how many relays there are, for both runners. | A rolling restart of relays is an everyday event. |
| Is a zone that is cut off from the others an outage for decay? | Yes, if the majority of the controllers is on the other side. | It has a relay and a controller, but no way to a new lease. |

`hidden-store.yaml` has a comma in a `why` between braces, which YAML reads as a second key. People will write that again, so the parser joins such prose.

## Who shares a queue of events

Each cell had its own queue, and long epochs kept it in the cache. That is exact only while no work passes between cells.

- **Formed cells, zone scope or large payloads: one queue for each zone.** Baseline then crosses cells, or cells share a relay's network card. Zones are 1 ms apart, so epochs of 1 ms are exact.
  The earlier way for formed cells, with epochs of 50 µs, could not carry baseline between queues.
- **Work that crosses queues anyway** shortens all later epochs to that link's least delay. So the simulator need not know how Ebb places work.
- **A relay's slice of a cap** is shared by its dispatchers, which may be on different queues. Replaying their draws at each barrier was considered, and not built: the verdicts would be the simulator's guess.
  Queues that share a relay take turns on one core instead, and the control plane runs alone. A dispatcher is refused for the rest of the epoch in which it first asks.
  The price is parallelism: a run of named cells uses at most one core for each relay.

Calls have their real lengths, since the shipped code counts them. They are overlapping slices of one buffer, so a call of 1 MB costs about 60 bytes.

## Calibration

Real runs of 16 s on 6 hosts with `--work timed`, once with 8 bytes a candidate and once with 520, on a busy machine. Each is one run, and the difference in each process's CPU gives the cost.

| Cost | Measured | Used |
|---|---|---|
| Front end | 0.6 ns a byte, or 0.85 after allowing for the machine's drift | 0.9 |
| Relay | 1.5 ns a byte, in and out together | 0.9, as a delay before it sends |
| Host | 0.8 to 1.0 ns a byte | 0.3 |
| Proxy, with `batch` | 259 µs a call. With its model server, 3.6 ns a byte | 260 µs, and 2.7 beyond the host's 0.9 |
| Model server | 153 µs a call | The usual 160 |

Two first guesses were wrong. The host's 0.9 includes scoring the bytes, which a burning host does inside its declared cost: the control of `real-models` had a p99 of 59.4 ms against a real 54.8.
The 0.3 is an estimate of the read alone, and leaves it at 57.9. And the proxy was given 100 µs and 0.9 ns. Correcting both took `real-models` from 0.407 to 0.368, against 0.345 on real processes with the same decision code.

## What the checks found

Eighty generated scenarios, which drew every field, kind of target and flag at random, ran with no crash and no broken promise but latency, which was not looked at.

Random schedules, each by `ebb lab sim SCENARIO --random-faults N --seed S --pairs 1`, just after the governor and the cells' own cutoffs were merged:

| Scenario | First seed | Passed |
|---|---|---|
| `zone-loss --hosts 19 --shards 1` | 8800000 | 35 of 40 |
| `wide-store` | 8810000 | 24 of 24 |
| `steady` | 8820000 | 32 of 32 |
| `real-models` | 8830000 | 16 of 16 |
| `ordinary-day --hosts 75` | 8840000 | 11 of 12 |
| `hidden-store --hosts 50` | 8850000 | 11 of 12 |
| `full-size-day --hosts 75` | 8860000 | 11 of 12 |
| `lopsided-replicas --hosts 38 --shards 2` | 8870000 | 16 of 16 |

- **Seven broke latency in a window that holds a zone's crash**, with 1.06% to 1.42% of requests over the limit. Requests inside a killed front end count as infinitely slow, and more are inside when replies wait for extra work.
  The first guess was that zones shared one cutoff. But each second before the crash has a p99 within 2 ms of the control's. This is open.
- One broke decay, and the lab was wrong. It counted a store that was cut off from the controllers as a host with no lease, but a store never has one. Its clients are still held to the limit.
- Seed 8800003 had 2.4% of one zone over the limit before those two changes, and passes after them.
