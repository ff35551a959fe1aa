# The front's labels took baseline's head past nginx's 4 KiB

- **Found by:** a tester, which is a model.
- **How it showed:** With a header of 3,850 bytes, 162 of 876 requests got 502.
- **Cause:** Labels and the token were added whatever the head's size.
- **Fix:** A head that is just under 4 KiB, or under an HTTP/2 caller's limit, gets only the labels that fit, and no token. [Such an answer is never replaced](bug-large-heads-lose-labels-and-tokens.md).
- **Tests:** `TestNoHeadIsTooLargeForNginxUnlessBaselinesOwnIs` in `internal/client/front`.
- **Cost:** Heads of 3,513 to 4,096 bytes get no plan's answer and no token, and within about 90 bytes of the limit no label. The front cannot see whether its caller has that limit.
