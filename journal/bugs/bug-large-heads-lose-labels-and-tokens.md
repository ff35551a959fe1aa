# Heads near 4 KiB lost tokens in one arm, and a plan's answer its label (partly open)

- **Found by:** a tester, which is a model, while trying to break [the fix that caused it](bug-front-labels-fail-baseline-at-nginx.md).
- **How it showed:** With a baseline header of 3,800 bytes no holdout had a token, and every enhanced answer had. With 4,100, 255 answers of the heavier model had no label.
- **Cause:** Labels were cut to fit each answer by itself, after the verdict.
- **Fix:** A plan's answer always has all its labels. A baseline head with no room for a token is never replaced, and has none in either arm.
- **Tests:** `TestNoHeadIsTooLargeForNginxUnlessBaselinesOwnIs` in `internal/client/front`.
- **Left:** Such baseline answers still have no token, and the very largest no label. To add them would fail the request behind nginx. `TestAHeadJustUnderNginxsLimitIsLabelled` shows it, and is expected to fail.

## The margin follows the labels

A fixed 512 bytes for labels was twice what short names need, and too little for long ones, whose tokens were then lost in one arm.
The margin is now that of the longest labels that the route has had, and 240 bytes at least. So heads of 3,513 to 3,768 bytes have their plans and tokens back,
and only an answer that sets a new record can lose its token alone. `TestAHeadHasItsTokenInBothArmsOrInNeither` shows both.

| Design for the rest | Why not |
|---|---|
| Give each answer its token if that one fits | The arms' labels differ in length. A backend whose heads all lie between the two would have tokens in one arm only, and a false estimate. |
| Labels in a trailer | Most callers never read one, nginx drops it, and a sized answer would have to become chunked. |
| Drop `Date` or `Server`, which nginx replaces | Other callers would get a changed answer, and a head can lack both. |
| Tell nginx by its request | It can send the same bytes as any other caller. |

A head of 4,096 bytes passes nginx, and fails with one byte more. So no front can both label it and keep every request from failing.
