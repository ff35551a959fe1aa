# The safe start held harmless plans back for good

Found as `cheap-plan-starves-dear-plan`, `gateless-cell-takes-allowance`, `periodic-hiccup-holds-plan-for-good` and `explain-counts-old-clients-twice`.

**Who found it.** A tester, which is a model, checking [the safe start](bug-k11-unsafe-start.md), which caused all four. Baseline was safe in each.

| How it showed | Cause | Fix |
|---|---|---|
| Beside a plan 200 times cheaper, a new plan stayed at 0%. | It got half an attempt a second, which the toll rounded to none. Growth needed attempts. | Any plan with a toll grows, and none gets under a fifth of the cheapest one's attempts. |
| Beside a cell with no gates and higher bids, a healthy cell had 1%. | The toll gave the allowance to requests that could not run, and growth needed runs. | A plan that seldom runs still grows, at down to a twentieth of the pace. |
| A hiccup of baseline every 30 s kept a plan at 7%. | Late in a rest it counted as a new setback, though nothing had grown. | Only a slowdown that follows growth is a setback, and each 30 s of growth undoes one. |
| With clients of 48a21cb, `explain` kept out 165% of requests. | They know of no toll, so they report `ramping` for requests that prices had already counted. | Those count once. |

Time between one client's reports now counts too, so a lone client has the documented pace.

**Tests.** The last four of `policy/growth_test.go`, which fail without the fix.

**What failed.** Ending a rest for any slowdown within it let harm back for one seed of 40 in the limiter's test. It now ends early only if the slowdown that began it was no worse.
The change also woke an older fault: a round of quiet periods lowers extra work, whose return then passed for growth and asked for another round, while baseline kept slowing.

**Cost.** A plan that cannot run for some minutes has grown without showing anything, and then starts at that level.
Setbacks are still the whole fleet's: one service's slowdown holds back every plan that is growing, for a time. Older clients attempt up to 1.5 times the allowance plus 5% of requests, and not the highest value first.
