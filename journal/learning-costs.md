# Learning what a call costs

## The problem

On [the real service](../bench/realservice/README.md), Ebb refused 44 to 70% of requests while its replicas were over 80% idle. A model that tested it traced that to the cost: a call takes about 3.5 ms + 7.5 ms × size, and Ebb took it to be proportional to size. Only small requests were admitted, they taught a high cost for each unit, and that kept the rest out.

Cost was learned in three places, in three ways: an average at each gate, a pace at the dispatcher, and a sum at the leader, with a surcharge for tiny requests and a rule that doubted a cost while it was refused.

## The design

`internal/cost` has one model. Gates count samples and learn nothing. Each dispatcher fits calls, for each stage and pool. The leader fits whole requests, since that is what a price is for, and a part counts there for its share.

| Choice | Why | Not chosen |
|---|---|---|
| Six sums for each half octave of size | They merge exactly, through gates and relays | A list of samples, which does not merge |
| A line, from which a band departs only by what its samples show | A proportional cost gains no noise, and a square is still followed | A line alone; a table alone, which knows nothing of sizes that are refused |
| A level for all sizes, apart from the shape | When a slow spell ends, small calls show it for the large ones | |
| Past the sizes seen, no more than the stated cost | A guess that is too low corrects itself, and one too high does not | Going on in proportion: requests of size 0.001 then price out those of size 1 |
| A call starts with one chance in four | With two modes the mean fits neither | The mean |
| A call that is cut short counts as its expected whole | Otherwise only quick calls teach | Counting the time that it ran |
| A refused plan runs as a test, on an idle host, every 0.25 to 2 s | Only running shows that a cost is too high | Letting the cost fade, which lets in a flood each time |

The proxy's fit of workers and batches keeps its own least squares, because it must find out which calls shared a batch. It no longer decides whether a call has time.

## Results

`EBB_TEST_SWEEPS=1 go test ./internal/e2e -run WhateverTheirCost` runs a real server, gates and client on virtual time, with a cutoff of 20 ms and replicas to spare. It counts from 10 s after the first plan. Each cell is the share that was served of the requests that had time, and then the share of all that were late.

| Cost, in ms | Before | Now |
|---|---|---|
| 6 + 6 × size | 86%, 1% | 100%, 5% |
| The same at 5 requests/s, stated ten times too high | 90%, 0% | 100%, 11% |
| The same with no `Size` | 98%, 14% | 100%, 13% |
| 13, whatever the size | 38%, 1% | 100%, 0% |
| The same after a spell of ten times that | 41%, 0% | 100%, 0% |
| The same with no `Size`, stated ten times too high, on a pool or a shard | 100%, 0% | 100%, 0% |
| 1 + 8 × size² | 100%, 16% | 100%, 5% |
| The same, if calls stop when they are canceled | 100%, 17% | 100%, 11% |
| That, stated ten times too low | 100%, 15% | 100%, 11% |
| 30, which must be split to fit, stated as 3 | 0%, 100% | 100%, 0% |
| Pareto, from 5 | 78%, 23% | 97%, 20% |
| 4 or 70 | 84%, 43% | 100%, 32% |
| The same, if calls stop when they are canceled | 99%, 33% | 100%, 32% |

Late plans are the price: a reply is held for nothing. Where size does not predict the cost, they cannot be avoided.

Lanternfeed's costs are exactly proportional, so nothing should change there. `ebb lab sim NAME --no-more-pairs --costs 0.5`:

| | `steady`, 3 pairs from seed 11 | `steady`, 5 from 21 | `mass-reclaim`, 3 from 11 | `mass-reclaim`, 5 from 21 | `deep-rich`, 3 from 11 | `many-cores`, 3 from 11 |
|---|---|---|---|---|---|---|
| Before | 0.632 | 0.617 | 0.532 | 0.533 | 0.527 | 0.475 |
| The model | 0.624 | | 0.528 | | 0.517 | 0.476 |
| With a chance of a half | 0.623 | | | | 0.531 | 0.483 |
| With waiting for the host's word | 0.625 | | | | 0.532 | 0.478 |
| With a word after each abandoned call | 0.626 | | | | 0.532 | 0.475 |
| With both, as shipped | | 0.628 | | 0.534 | | |

Chance moves these by about 0.01. Waiting for the host's word matters where times vary: with two modes, the next call was sent to a host that was still in a slow one, and 87% were served in place of 100%.

**On the real service the model alone gained little**: nothing in the tight set-up on a quiet machine, and 0.223 against 0.210 in the roomy one, which is within chance. [The cutoff](a-short-cutoff.md) was the larger limit.

## What failed, and wrong guesses

- I expected the cost to be most of the real service's loss, since an adjusted `Size` had doubled its gain. That was on a slower machine, with a cutoff of 17 ms. At 7 ms hardly a call fits, whatever it is thought to cost.
- The first model measured spread within each band. A slow spell then looked like a wide spread, which slowed the level: 12 s after a spell of 100 times, the cost was still 21 times too high. Samples that are far off are now held apart until they prove to be chance or a new level.
- With bands of an octave, and calls cut short at the cutoff, a square was underrated at the top of a band for good: 17% of requests were late. Treating an overrun as a sign of a wider spread gave 15%, and half octaves 11%.
- A second estimate of the mean, kept at the leader for its accounts, lagged the model by many seconds. It now comes from the model.

## Not done

- `ebb.Split` does not know the fixed part, so it splits a flat cost as if that helped. Only a batch's fixed time holds it back.
- Tightness, replica advice and the clients' floor still scale by one number for each plan. The floor takes baseline itself to be proportional to size.
- A forwarded call is learned by its request's size, so two hops of unequal cost to one pool look like two modes.
