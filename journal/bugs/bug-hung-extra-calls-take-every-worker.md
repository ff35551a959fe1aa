# Hung calls of extra work were forgotten, until baseline had no worker

**Found by** a tester, which is a model.

**How it showed.** A store that only extra work used stopped answering. At `--timeout` the proxy freed the two slots, warmed up on the two that were kept free, and sent two more calls. All baseline then timed out.

**Cause.** A timeout was taken to free a worker. Hanging up does not stop a handler that is blocked.

**Fix.** With `--baseline` or `--keep-free`, a call that outlasts `--timeout` fails, but its connection stays open and its slot stays taken until the backend answers or closes. HTTP, gRPC and warm-up calls
all take that one path (`occupy`). `/readyz` is not affected. A backend with no baseline has nothing to protect, so there the proxy still hangs up.

A review, also by a model, found that warm-up calls were not counted as extra work and ignored its rests, so a warm-up that kept failing could delay baseline without limit. They count, and wait.

**Not the same mistake.** A probe that times out is hung up on, but it also fails `/readyz`, which sends baseline elsewhere. Waiting for it could keep a sound replica away for ever.

**Rejected.** Half-closing at the timeout, and freeing the slot when the backend closes: uvicorn and Node close at once, while the handler is still blocked.

**Tests.** `TestAHungCallKeepsItsSlotWhileBaselineSharesTheBackend`, `TestAFirstWarmUpIsHungUpOnWhereThereIsNoBaseline` and `TestAWaitOnAStreamIsRationed` in `internal/host/proxy`.

**Cost.** A call that the backend never ends takes a slot until the backend restarts. The log says so.
