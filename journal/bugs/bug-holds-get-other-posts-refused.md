# Holds took a backend past its limit on connections

- **Found by:** a tester, which is a model.
- **How it showed:** Before `uvicorn --limit-concurrency 20`, up to 2,970 of 12,000 calls got 503 with extra work on, and none without.
- **Cause:** Holds grew the caller's pool, and a POST off the routes could not borrow, so the backend got a connection for each of the caller's.
- **Fix:** Two rules, since [lending had to go](bug-caller-gets-anothers-answer.md).
  - [The SDK's bound on holds](bug-held-replies-get-requests-shed.md) keeps a pool from growing at all, unless the endpoint has `allow_slower_p99`.
  - Where it does grow, a connection that joins takes the place of a held one from the same host (`pools.go`). That one's backend connection is closed at once, and its answer says `Connection: close`. The plan goes on.
    Reconnects that make baseline late have the proxy's ration, and plans rest when that is spent.
  - With the second rule alone (a cutoff of 450 ms and `allow_slower_p99`), none of 12,000 calls failed, 3,806 of 6,000 were enhanced, and the backend had 3 to 6 connections in the samples read. With the default cutoff none failed, it had 4, and 58 were enhanced. One run each, on shared cores.
- **What failed:** One held connection for each new one, and a first request off the routes excused. Then 981 and 1,409 of 12,000 calls failed. The count reached 19 at the start, on busy cores, and nothing ever lowered it, so each excused connection was the twentieth.
  Now one new connection in eight takes the place of two, and none is excused while holds are giving way. The two changes were measured only together.
  Judging every reconnect by baseline's p99 rested plans for large bodies that were well within their cutoff.
- **Tests:** `bench/cases/holds-get-other-posts-refused`, and `TestAPoolThatHoldsHaveGrownNeedsNoMoreWorkers`, `TestAConnectionThatBeginsOffTheRoutesTakesAHoldsPlaceOnceItIsKept`, `TestHoldsCostAPoolThatDoesNotGrowNoConnection`, `TestAHealthCheckTakesNothingFromAHold` and `TestPlansRestWhenTheConnectionsThatHoldsAddAreSlowToSetUp` in `internal/client/front`.
- **Cost:** A pool that is too small for its holds dials for most requests. A pool of a fixed size that has been disturbed goes on reconnecting until a moment with no hold, such as a quiet period. A caller that pipelines just behind such an answer must send that request again.

## With default settings

`DEFAULTS=1` runs the case with no settings for its endpoint, and `CONTROL=1` with `GET` for the other call. These ran on three busy cores, with 12,000 calls each.

| Version | Settings | Failed | Enhanced, of 6,000 |
|---|---|---|---|
| 8d8512fb | Default | **737** | 345 |
| 8d8512fb | Default, with `GET` | 0 | 4,155 |
| 0.5 | Default | 0, 0, 0 | 16, 30, 27 |
| 0.5 | `allow_slower_p99` | 0, 0 | 2,983, 3,454 |
| 0.5 | The same, with `GET` | 0 | 3,424 |

So with default settings this service gets under a hundredth of the plans that it got. The case wants 20, and the run with 16 could not test.
To serve a third of these plans takes ten holds at once, where baseline averages under two calls. A caller with ten threads, or a limit of ten, sends the same requests until those holds fail or delay some.
So no rule for default settings is safe for both, and only `allow_slower_p99` says which it is. That is by reasoning, and [the rules that were tried](bug-held-replies-get-requests-shed.md) all did harm.

`bench/cases/check` leaves it out. It takes 100 s, and a stall of 200 ms would fill the backend with no extra work.
