# A cutoff for a tail that moves

## The problem

At e6f8121 the cutoff was 0.9 of the least of four bounds, each added for one failure. Two new scenarios broke it with no noise to blame.
In `moving-tail`, load falls for 5 s and 1.52% of a window was over the limit. After a later rise of p99 there was no coverage for a minute. In `thin-traffic`, 5.98% of a window was over.

The gate leaves little room. About 0.6% of a control is over the limit by itself. If a tenth of replies are held past the limit, the cutoff may be too long for only 0.2 s.
And a window reaches 5 s ahead of the request, so a cutoff that merely keeps up with a fall is late.

## Options

Controls of 12 scenarios were [replayed](../bench/patches/cutoff-race.patch) under about 1,000 settings of each design, with the real delays of reports and terms.
The model holds 3% of replies to the cutoff and 15% to its upper half, which is about twice what the simulator then did. Each row is a design's best setting that keeps falls of load near or under 1%.
Cutoffs are means, in ms, where p99 is 55 in `steady` and about 38 in `deep-rich`.

| Design | `steady` | `deep-rich` | Worst window of `moving-tail` |
|---|---|---|---|
| e6f8121 | 44.7 | 32.5 | 2.27% |
| The calmest window, moved by the latest requests, times 0.9 | 41.3 | 29.6 | 0.93% |
| The same, with a pace for the whole cell kept in the dispatcher | 43.7 | 31.2 | 0.99% |
| The same, with each request's own baseline counted in its client's pace | 41.5 | 29.9 | 0.98% |
| **The same, with a margin that grows with how busy hosts are, in place of 0.9** | 42.7 | 31.8 | 0.92% |

The dispatcher's pace gained 5% of the cutoff, about 0.01 of harvest, and needs a field in every call. It was not built.

## How near p99

Then in the simulator, with the dispatcher: `ebb lab sim SCENARIO --no-more-pairs`, with the falls from `bench/scenarios`. Harvest varies by about 0.005 between builds that should not differ.
The last three columns are the share over the limit in the worst window, where over 1% is not a pass.

| Cutoff | Harvest, `steady` | `deep-rich` | `quick-fall` | `light-fall` | `delay-ends` |
|---|---|---|---|---|---|
| e6f8121's rule | 0.631 | 0.508 | 0.78% | **1.17%** | holds, at two thirds of the harvest |
| `unseenFall` 3% | 0.625 | 0.506 | 0.65% | 0.66% | **1.09%** |
| **1.5%** | 0.621 | 0.506 | 0.64% | 0.67% | 0.94% |
| None | 0.624 | 0.509 | 0.92% | 0.94% | 0.95% |
| 1.5%, and 4% longer | 0.632 | 0.514 | 0.80% | **1.03%** | 0.97% |
| None, and 8% longer | 0.638 | 0.524 | **1.20%** | **1.73%** | **1.46%** |

`moving-tail` held in every new row. So a cutoff at the p99 itself gains about 0.015, and breaks the promise whenever load falls quickly. The choice is the longest that left room in all three.

Following a rise made `delay-ends` marginal: a delay that all requests share ends in an instant, and no count is quick enough. A bound on the wait needs no count.

| The wait is at most the cutoff less | `delay-ends` | `thin-fall` |
|---|---|---|
| Nothing | 0.94% | not run |
| The quickest baseline | 0.69% | **1.40%** |
| **The median** | 0.61% | holds |

## Thin traffic

The least of twelve windows passed 20 seeds of 21. Taking each window's p99 as if it had three fewer slow requests passed 41 of 41, for 0.015 of harvest there and nothing in heavy traffic.
At 200 hosts all windows are alike, so their least had no margin, and `quick-fall` broke (1.33%, one pair, with tickets). The cutoff is now also held under 95% of the present window's p99.

## What still broke

[A floor for each client](bugs/bug-k7-sudden-fall.md) has since mended these.

`light-speedup`, in which hosts get a quarter faster in an instant, has 1.53% in one window (1.66% at e6f8121). Twenty percent is too small a fall for a client to see in a few requests, and the leader takes half a second.

So does one random schedule of 300 (`--random-faults 300 --seed 5001 --pairs 1`, seed 5169). A third of the clients die 25 ms after the dispatcher is cut off, so p99 falls by a third just as every attempt is held to the cutoff: 1.47%.
[Shortening a client's cutoff after a late plan](../bench/patches/late-plan-shortens-cutoff.patch) left 1.12% over nine pairs, and cost `deep-rich --round-trip 2ms` 0.009, so it was not taken. Noticing the silent dispatcher sooner is the next thing to try.

## Wrong guesses

- That quicker news would allow a much longer cutoff. A lull by chance and the start of a fall look the same for some tenths of a second, whoever counts, so the margin does most of the work.
- That any rise should be followed. One of the tail alone, as from two slow hosts, ends unseen by clients, and costs no coverage while it is ignored.

## The first attempt, for falls in an instant

### The problem

No shipped scenario lets the cutoff settle on a slow system and then speeds that system up. We wrote two that do, in `bench/scenarios`:
`overload-ends` and `sudden-lull`. Both broke the latency gate. For 1.75 s after the change, replies were still held towards the old cutoff,
and the gate allows only about 0.4% of a 5 s window beyond what the control itself has.

### Options

Simulated, three pairs. The figure is the share of requests over the limit in the worst window; over 1% is not a pass. Each row adds to the one before.

| Option | `overload-ends` | `sudden-lull` | Harvest at steady peak |
|---|---|---|---|
| Short windows of p99, at the leader | 3.38% | 1.36% | 0.605 |
| A plan waits for its first core at most 1.5 times its cost | 2.29% | 1.52% | 0.600 |
| Each client cuts its cutoff when its last four baselines are quick | 1.22 to 1.47% | holds | 0.597 to 0.607 |
| Plans pace themselves by their cost, bookings queue less deep, and the leader watches the median | 1.11% | holds | 0.595 |
| **The leader watches the 85th percentile instead, and clients compare with the plain median** | holds, with two seeds | holds | 0.596 to 0.599 |

The price is under 0.01 of harvest. The margin is thin: a sharper fall from a worse overload could still break a window.

### Wrong guesses

- That heavy tickets, waiting out a long cutoff, were the cause. They were a third of it. The rest was deep plans, which take what time they are given.
- That a client's 18 requests a second are useless. They are for a p99, but a fall of the median by half shows in four.
- That the median tracks the tail. With a few hosts overloaded, p99 can fall by far more than the median does.

## A fall while every plan is late

Three of 1,000 random schedules (seeds 930494, 930606 and 930909) broke the promise when 30% of clients died. In each a slow dispatcher was making nearly every plan late, so
a third of all replies sat at the cutoff when p99 fell under it. In one, stalled relays also kept the news from the leader, and clients trusted its old terms as soon as they were renewed.

| A client trims its cutoff | Of the three, hold | Harvest, `steady` and `deep-rich` |
|---|---|---|
| Never for this | 0 | 0.632, 0.487; with `--seed 500` 0.614, 0.484 |
| By a quarter after three late plans in a row | 0 | 0.632, 0.487 |
| By a quarter after two | 1 | 0.620, 0.483 |
| By steps from the first | 2 | 0.625, 0.479 |
| **By steps from the first that held a reply for long, and for 1.5 s after a missed renewal** | 3 | 0.623, 0.482; with `--seed 500` 0.625, 0.484 |

Harvest is from `ebb lab sim steady deep-rich --round-trip 2ms`, and moves by about 0.01 with the seed. The rule was chosen on these three schedules, and a client must still be late once to learn of it.
The margin is too thin: with other changes of the same hour, seeds 930000 to 930999 gave 999 passes, and 930494 failed again. From 17 to 22 s, 1.70% of its baseline replies were over the limit, against 3.90% in its worst window before.

## The rules in 0.4

| Step | Rule | Why |
|---|---|---|
| Start from | The least p99 of the last 12 window lengths, and at most 95% of the present one | The least of many allows for chance and bursts, at any rate of traffic. |
| Baseline gets slower | Add what the median has gained, once that has lasted about 5 s. As far as baseline's own load explains it, multiply by the median's rise to the power of 1.6 instead. | A fuller queue lengthens the tail most. Clients can see such a rise end within a few requests. A rise of the tail alone is followed only as old windows are forgotten. |
| Baseline gets quicker | Multiply by the square of the fall that the last quarter second shows. A fall of 10% is pushed to clients at once. | The news is half a second old, and the fall may go on. |
| Hosts are busy | Take off 1.5% x busy/(1 - busy), up to 25% | A fuller queue shrinks more when load falls, before anything shows. |
| The endpoint is new | Count 60% at first, and all after four windows | Its first windows may all be slow ones. A new leader carries on from the last. |
| Every baseline is slow | If 98% take over 0.4 of the cutoff, a reply waits no longer than the median one would | A delay that all requests share can vanish at once. This takes it off the very first reply. |
| Timers | Take off 1 ms | They fire that late. |

Each client shortens the cutoff further in nine cases, and [waits less on a silent dispatcher](../docs/dispatch.md#deadlines).

| When | By |
|---|---|
| A baseline was as quick, for its `Size`, as only 3% of the client's recent ones were | A fifth, and by the cube of any further gain, up to 70%. That request's own hold is cut too. Each later baseline gives back a tenth. A lone one that is far quicker, as a cache hit is, cuts only its own hold. |
| Its last few baselines were clearly under the median | More than they were under. This covers the time that the leader needs. |
| Its lease has under 2.8 s left, so it has missed a renewal | A quarter, until 1.5 s after the next renewal |
| Its latest plans held replies for over 0.3 of the cutoff, and were late all the same | A fifth after one, and up to two fifths, until a plan is served. When all plans are late, all replies sit at the cutoff, and a fall in p99 would find them there. |
| Its own p99 for the endpoint is clearly under the cutoff, as when another client is slow | Steps, to under that p99. The other cases then count from there. A gap of two times shows after some tens of its requests, and a small one after hundreds. |
| Its cell's p99 is under the fleet's, as in a calmer zone | To 0.9 of the cell's p99 over the last 10 s, which its dispatcher measures from 1,600 requests or more. The other cases then count from there. |
| Its cell's latest baselines are clearly quicker for their `Size` than a few seconds ago | That fall, to the power of 1.5. The dispatcher looks every 25 ms in a cell of 200 requests/s or more, of which 15% attempt a plan, and tells its clients at once. They then need stronger evidence for the first two cases. |
| The p99 of the request's shard is clearly under the cutoff | Steps, to under that p99. This takes some hundreds of the shard's requests to notice. Under 0.4 of the cutoff each client goes by its own baselines on such shards. Until it has 150 it gives them no extra work, unless its own p99 is as low. |
| The request has a [deadline](../docs/sdk.md) | Enough for the reply to arrive |
