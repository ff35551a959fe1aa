# Judging growth by regression

## The problem

Where Ebb's messages nearly fill the front ends, p99 stayed broken after a quarter of starts. The rule that was added against that held back 9 of 200 healthy starts. Traces showed four causes.

- The reference was learned while plans already ran. In one start it was 28.5 ms, where baseline alone took about 23.
- Each decision rested on one probe of a second. Two seconds of this traffic are uncertain by 3%, and the harm that matters is 10%.
- A retreat stopped at the first allowance, which already did harm.
- **The governor's own messages were harm that no cut could stop.** Reports to the dispatcher were about 400 messages a second, and each change of a cut's numbers went to every client. With 7 attempts a second, p99 was still 1.17 times the control's. I found this last.

## Options

All figures are simulated. A *busy* start is the workload of `TestEveryStartOnBusyClientsKeepsP99`, and fails if p99 from 15 to 30 s is over 1.10 times the control's.
A *healthy* start is one of `steady`, and is held back if its enhanced replies from 21 to 26 s are under 0.8 of the median start's.

| Design | Busy starts that fail | Healthy starts held back |
|---|---|---|
| 0.3 | 4 of 96 | 1 in 40, in an earlier review |
| The governor as it was | 24 of 96 | 9 of 200 |
| A reference without work, and a longer probe when growth stalls | 27 of 96 | 4 of 120 |
| That reference, with a retreat at once and an acquittal later ([the patch](../bench/governor/setbacks.patch), on 1f112e0) | 29 of 96 | 4 of 120 |
| A regression for each plan | 55 of 96 | |
| One regression for all of an endpoint's plans | 18 of 96 | |
| That, with 3 s of little work first, and reports that thin out with the work | 2 of 96 | 1 of 200 |

A clean reference alone did nothing, because one noisy look acquitted a quarter of the guilty. A regression pools every change in the work, and the cut that it brings is more evidence.
One for each plan failed because requests turn to the plan that is not held back. The last row's two changes were not measured apart.

To try thresholds quickly, I replayed recorded controls through the real governor, with a made-up queue. That chose the constants, but it has one plan and no messages, and so missed both of those causes.

Each later set of seeds found something more: terms that were sent too often (10 of 96), and noise that was set from the first reading of the hosts' load (9 of 96). These are from the final rules. Only the last row's seeds had been used before.

| | 0.3 | The governor as it was | Now |
|---|---|---|---|
| Busy starts that fail, of 96 | 2, at worst 1.49 | | 2, at worst 1.20 |
| Healthy starts held back, of 300 | | | 3 |
| Beside a store of 600 µs at half load: hold, within chance, broken | | 21, 1, 2 | 22, 1, 1 |
| Beside [the four heavier stores](bugs/bug-k11-unsafe-start.md) | | 23, 11, 14 | 31, 10, 7 |

Coverage beside those stores fell from 0.27 to 0.23, and from 0.18 to 0.14. A new fleet's plans start about 1.5 s later.

## Wrong guesses

- **A better statistic.** Dividing times by the request's size, or taking their lower half, separates harm from chance only 20% better.
- **Limiting what one reading can prove.** It doubled the busy failures, and a hiccup still convicted. Asking that the slowdown last over 2 s did better.
- **Never stopping at a hint.** On busy hosts, growth that stops at a hint stays where harm can be neither shown nor cleared. But on quiet hosts the hint is true, and going on broke 7 of 24 starts beside the store.
- **Bounding each term's variance.** Two terms can both be uncertain while their sum is not, so a verdict never faded.

## What is left

- One healthy start in 100 is held back, some for a minute or more. The aim is one in 200.
- Busy starts break p99 for some seconds before the harm is shown. Those that still fail later mostly have a machine that is full without Ebb.
- Probes judge as before. A queue near its limit wanders so much that it can seem to follow two probes, and so can a host that is only just squeezed. Either then cuts a harmless plan for a minute or more.
- In `bench/scenarios/random-9400249.yaml` at 12 hosts, a hot shard times baseline out by itself, and the treated half has more timeouts: 1,528 against 1,408 in four pairs. Before these changes it had 1,406 against 1,397. The cause was not found.

## The rules in 0.4

Each version of a plan has an *allowance* of attempts a second. A toll on its price keeps it there, so the highest value goes first. New plans share 5% of their requests, or 100 a second, and gain 5% (or 50) each second.
In a new cluster they get an eighth of that for the first 3 s, so that baseline is first measured without them.

The leader fits each endpoint's latency to its load and to its plans' shares of the requests. While the endpoint is a few percent slower than it would be without the growth, that stops or turns back. On hosts that are over 60% busy such a hint is often chance, so it only slows to 30% of its pace.
If the growth has clearly added over 5%, for more than 2 s, the endpoint's plans go back to what would add 1.5%. That is also a test: if the slowdown stays, they get everything back at once.
Otherwise `ebb status` lists them as `limited`, and they try again when the evidence has faded, usually in one to three minutes. Only growth is given up this way. Work that has settled is cut only by probes.
A plan that seldom runs grows slowly. An allowance outlasts outages, leaders and rollbacks. Under 200 requests/s nothing could show in time, so plans start at once.
