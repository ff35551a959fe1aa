# Recording a request's whole chance of treatment

**Problem.** With no hints, the intervals of `ebb value` were 2 to 7 times as wide as a plain comparison's. The dither, ceilings and cuts already left most requests untreated at random.
But a token named only the last coin, so only the holdout counted as controls.

All trials run the real chooser and tally: `go run -C bench ./widths`, 400 seeds of 64,000 requests. Larger and refused requests have other outcomes than the rest, so a wrong chance would show as bias.
The mean error was at most 0.04 margins, apart from 0.11 in one case of 59.

## What each step gained

Widths over a plain comparison's, for normal outcomes. Each column adds to the one before. A star marks 20 seeds, and two mark 3,000 requests.

| Traffic | Last coin | Whole chance | Wide dither in doubt | Shared controls |
|---|---|---|---|---|
| One plan, 15% held out | 2.18 | 1.01 | 0.99* | 1.01 |
| One plan, 2% held out | 6.10 | 1.02 | 0.98* | 1.02 |
| Three plans | 2.38 | 1.21 | 1.19* | 1.02 |
| Three plans, with room for all | not run | not run | 1.63** | 1.02 |
| Refusals and second choices | 2.36 | 1.22 | 1.23* | 1.11 |
| A cut and a ceiling | 6.64 | 1.12 | 1.11* | 1.02 |
| Unequal sizes | 2.47 | 2.41 | 1.30* | 1.31 |
| All of these | 2.52 | 1.52 | 1.39* | 1.19 |

On a real single-node cluster, with two plans, two gates and 600 requests/s for 90 s, about 60% of requests attempted a plan and a tenth of those were refused.
The two plans' widths were 3.7 and 3.9 with the last coin, and 1.31 and 1.46 with the whole chance. With everything they were 1.17 to 1.35 in three runs, with a mean of 1.23.
Five of those six intervals held the truth, and the sixth missed by 0.04 margins.

A decision with hints takes about 300 ns, up from 250. One that is left to chance among three plans takes about 600 (`BenchmarkDecide` and `BenchmarkUnhinted`, on a busy machine).

## The whole chance

The chooser works out each plan's chance of winning exactly: net values are uniform, so it is an integral of polynomials. It multiplies that by the ceiling's and the cuts' shares, and runs it through the holdout and exploration.
An untreated request is then given to one plan at random. The token still holds one plan and one probability with their old meaning, so version 0.3, old records and exports need nothing new.

- A cut's rate is state and not chance. It is read once, before the draw.
- Plans divide the controls by the square roots of their chances. By arithmetic, dividing in proportion would make an explored plan's interval 1.8 times as wide at 70% coverage, and square roots 1.14.
- Controls that lost the dither never ask for a booking, so nobody knows which would have been refused. A refused request therefore stays in the treated arm, and its token names both draws.
  A sure winner keeps the old way, in which both arms ask and refused requests drop out. That choice depends on no draw.
- For 3 s after a loss of capacity winners are picked in another way, and tokens name the last coin.

I did not build the earlier idea of scoring a mirrored dither. It is unbiased, but at 10% coverage it uses only a ninth of the controls.

## Shared controls

I first judged that dividing the controls was good enough, from the 1.2 above. A real cluster with two plans at 60% coverage then gave 1.31 and 1.46.
So a control's token now also gives its odds for up to four plans, in an extension that 0.3 ignores. Only reports use it. The running estimate does not, since it would cost intake a multiple.

The ledger cannot store the extension until it has left the format of 0.3. Dropping it at the door until then would give a notice and its outcome different weights around the change, which reads as missing outcomes.
So the ledger tells the controller, and the lease tells clients. The cost is about 55 characters in such a control's token.

## A wide dither while the value is in doubt

Where sizes differ, the price picks the small requests, and there is no chance to record. Narrow intervals then need more randomness, which costs value.
The dither of a plan with no hints is now ±80% while its margin is over 70% of its uplift, and falls to ±4% as that falls to 35%. At ±40% the width was 1.80.
The table is for my first choice of 60% and 10%. That kept the dither wide long after the answer was in, and [cost harvest](learning-from-features.md#what-went-wrong).

| Value delivered, 6 seeds | ±4% | Wide in doubt |
|---|---|---|
| Harvest of `steady` with no hints, 25 hosts, 90 s | 0.542 | 0.534 |
| Over random choice, equal sizes, 3% uplift (worst run) | 1.31 (0.91) | 1.44 (1.23) |
| The same with unequal sizes | 1.42 (1.32) | 1.33 (1.08) |
| Unequal sizes, 10% uplift | 1.58 (1.47) | 1.61 (1.51) |

That is about even, and the first answer takes a third of the traffic. I did not keep the dither wide for good: by arithmetic it would cost about a tenth of the value at Lanternfeed's spread of sizes.
So **with unequal sizes the aim of 1.3 is missed once the value is known**: new data is then 5 to 7 times as wide, and more for spend.

## Skewed outcomes

Spend with a spread of 1.5 in its logarithm was still 1.9 to 2.6 times as wide, because of [the room for unseen outcomes](bugs/bug-skewed-outcomes-miss.md). That room was fitted to small arms and to a spread of 3.
Once each arm has 100 outcomes other than zero, and both have 300, it is now for 0.7 times the squared variance of the logarithms, if that is less.
Over spreads of 1 to 3, arms of 120 to 3,000 and effects of 0.1 to 3 times, the worst share that held was 93.4% of 800. Without the least counts, arms of 50 to 150 fell to 90.7%.
Allowing it only for arms of like size failed in another way: shared controls made the arms unlike, and the interval wider.
Such spend remains at 1.2 to 1.5, and at 2.4 where a plan has few purchases. I kept the coverage and missed the width.

## A plan that lost the first seconds was never tried again

With no hints, the running estimate's prior put most of its weight on exactly no effect. A plan with 70 replies and a true uplift of 3.4 had the interval -0.4 to 0.4, and lost every request to a rival that had been measured first.
The prior is now at least as wide as the effects proven for the same plan or segment. Harvest in the scenario above rose from 0.521 to 0.542 with the narrow dither, and from 0.510 to 0.536 with the wide one.
With nothing proven nearby, or with hints, nothing changes.
