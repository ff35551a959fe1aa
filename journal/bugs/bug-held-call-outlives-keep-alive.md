# A call that the proxy held outlived the backend's keep-alive

- **Found by:** a tester, which is a model.
- **How it showed:** With extra calls of 3 s and connections that had rested for 4 of uvicorn's 5 s, 5 to 8 of 128 baseline calls failed.
- **Cause:** The whole request was kept back, so the backend saw an idle connection.
- **Fix:** The request's first line goes ahead.
- **Tests:** `TestTheConnectionOfAHeldCallDoesNotLookIdle` in `internal/host/proxy`.
- **Left:** The first run after the fix, on crowded cores, still lost 3 of 128 calls, and later ones none. In that case callers wait for each other, so a held call lengthens the others' rests. Those were seen to spread from 4 to 6 s, and one of just 5 s crosses the backend's close as it would directly. That is the likely cause, and is not proved.
  HTTP/2 has no part of a request that could go ahead: `TestTheConnectionOfAHeldHTTP2CallDoesNotLookIdle` is expected to fail. A server whose limit on reading a head is shorter than an extra call can still fail a held one.

## The run that still failed

Nine more runs, with each rest logged, lost none of 1,152 calls. Holds stretched 338 rests past 4.5 s and 301 past 5 s, up to 6.02 s.

With no extra work, 400 calls were then made after rests of 4.985 to 5.010 s:

| Path | Failed | After rests of |
|---|---|---|
| Directly to uvicorn | 6 | 4.9990 to 5.0004 s |
| Through the proxy | 7 | 4.9990 to 5.0005 s |

So a call fails in a window of about 1.5 ms, which the proxy did not widen, and the case's rests fall on both sides of it. Its callers rest together, so several would fail at once.
That fits the failed run, but the failure did not come again, so it is still not proved. Any delay, a queue in the backend included, moves such a caller's next call.

Another 24 runs, eight at a time on three busy cores, lost none of 3,072 calls. Of their 2,880 rests, 1,029 were over 4.5 s, and none was between 4.998 and 5.001 s.

It then failed twice more on a busy machine, where [the proxy did widen that window](bug-call-crosses-idle-close-behind-proxy.md).

## HTTP/2

`bench/cases/held-http2-call-idles-out` showed it with hypercorn and httpx: 1 of 5 calls failed in each of two runs. hypercorn closes with no GOAWAY, so the caller could not know that its call had not run.
The proxy does know, and now sends that GOAWAY itself, and gives the backend no more. Two runs then lost none, and the backend ran each call once. `TestAHeldHTTP2CallWhoseBackendClosesIsLeftForItsCallerToRepeat` shows it.

That leaves callers that do not repeat a refused stream, such as Node. These were rejected by reasoning:

| Design | Why not |
|---|---|
| Ping the backend, or send a part of the headers | Go's server counts idleness by open streams, and so does hypercorn. |
| Send the headers, and hold the body | A server that refuses does so at the headers. |
| End the hold before any likely timeout | A server that refuses when full would then refuse the call, which is the commoner failure. |

The first row was then tried by hand. A connection made one call, got something every 300 ms for 2.4 s, and made another. hypercorn, Node, nginx and Go's server each had an idle timeout of 1 s.
Pings, empty `SETTINGS`, `PRIORITY` frames, a block of headers left open by empty continuations, and the `HEADERS` frame a byte at a time each kept **none of the four** open.
With gaps of 30 ms the second call was answered in all of those runs, except that nginx did not take the open block.

So only a stream keeps such a connection, and a stream is a call. What is left is for the proxy to give the caller's connection a new one to the backend. It would then have to own the stream ids, both compression tables and flow control, [which changed what the ends saw](../baseline-as-bytes.md). That was not built.
