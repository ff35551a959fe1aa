# A plan's headers made nginx answer 502

- **Found by:** a tester, which is a model.
- **How it showed:** With a header of 5 KiB from the heavier model, 355 of 416 requests failed.
- **Cause:** The front allowed a plan 7 KiB, and nginx takes 4.
- **Fix:** A plan's head and labels must fit in 4 KiB, unless baseline's own head is over that and is as large.
- **Tests:** `TestNoHeadIsTooLargeForNginxUnlessBaselinesOwnIs` in `internal/client/front`.
- **Cost:** Heads of 3.4 to 7 KiB fail their plans, with or without nginx.
