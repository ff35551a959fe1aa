# A cutoff for each cell

## The problem

`ebb lab sim ordinary-day --hosts 19 --shards 1 --random-faults 200 --seed 11110000 --pairs 1` had 23 failures. Fifteen were in [the windows of a zone's crash](latency-of-a-zone-that-dies.md). The other eight had two causes.

- **A burst lengthened a calm zone's cutoff** (six schedules, with up to 4.09% of a window over the limit). A cell's cutoff was 0.9 of its p99 over 10 s. One slow second lifted that for ten, and the fleet's cutoff, which comes from busier zones, then applied.
- **A zone that came back had no cutoff** until it had seen 1,600 requests (two schedules). Its traffic starts from nothing, so its p99 was half the fleet's. `ebb lab sim zone-loss --hosts 75 --no-more-pairs` broke the same way.

The leader's rule already allows for bursts, by taking the calmest window. It moved to package `tail`, and each dispatcher now applies it to its cell.

## Options

| A cell's cutoff | Of the eight, hold | Over the limit as the zone returns |
|---|---|---|
| As before | 0 | 3.14% |
| The leader's rule, whole | 8 | 2.89% |
| The same, with the first windows trusted in full | 8 | 2.89% |
| **The calmest window, and the requests so far until there are 200** | 8 | Holds |

We expected the leader's distrust of first windows to mend the return. It changed nothing, since the harm comes before there is a window.
The last row leaves sudden falls to the dispatcher's own watch.

## What it costs

| Harvest, in runs of 60 s | `steady` | `deep-rich` | `ordinary-day --hosts 75`, two pairs |
|---|---|---|---|
| Three pairs from seed 20: before, after | 0.659, 0.645 | 0.544, 0.523 | 0.599, 0.597 |
| Eight pairs from seed 40: before, after | 0.655, 0.659 | 0.541, 0.545 | |

The first row's builds also differ by other changes, and the second row's by this one alone. Any cost is within the noise.
Three of the schedules are kept as `bench/scenarios/random-11110*.yaml`.

## After a takeover

In `random-12210151.yaml`, a calm zone's replies were held for 42 ms, against 32 a few seconds before. Its relay had been killed. The new dispatcher kept the old cutoff for only 200 requests, and its own first window was a slow one.
The old cutoff is now a bound for four windows. It is saved without any passing fall, which would otherwise last as long.

That schedule now holds in one pair, and so does 12210024, which restarts relays in turn. 12210138 had already ceased to fail.
The cost is that a cell's cutoff cannot rise for about 20 s after it moves. Handing over the calmest window itself would avoid that, but needs a new field, and was not built.
