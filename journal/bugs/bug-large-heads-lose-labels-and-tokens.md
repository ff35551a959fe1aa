# Heads near 4 KiB lost tokens in one arm, and a plan's answer its label (partly open)

- **Found by:** a tester, which is a model, while trying to break [the fix that caused it](bug-front-labels-fail-baseline-at-nginx.md).
- **How it showed:** With a baseline header of 3,800 bytes no holdout had a token, and every enhanced answer had. With 4,100, 255 answers of the heavier model had no label.
- **Cause:** Labels were cut to fit each answer by itself, after the verdict.
- **Fix:** A plan's answer always has all its labels. A baseline head with no room for a token is never replaced, and has none in either arm.
- **Tests:** `TestNoHeadIsTooLargeForNginxUnlessBaselinesOwnIs` in `internal/client/front`.
- **Left:** Such baseline answers still have no token, and the very largest no label. To add them would fail the request behind nginx. `TestAHeadJustUnderNginxsLimitIsLabelled` shows it, and is expected to fail.
