# The front reads HTTP/1 itself, and repeats no request

## The problem

[Ending HTTP/1 in `net/http`](front-ends-http1.md) left two bugs. It refused requests that backends serve, such as one with a stray `%`. And the front sent a request a second time if a pooled connection closed unanswered, so baseline could run twice.
About 200 lines only undid what `net/http` does: they fed it a line at a time, masked bytes, and removed headers that it had invented.

## Reading messages

Masking two more things would have fixed only those two. The front now has one reader for requests and answers, which checks only what says where a message ends. It writes each message's framing anew, so the two ends cannot disagree about it.

## Connections

| Design | Outcome |
|---|---|
| Repeat only a request that the backend provably did not read | Rejected by reasoning. A reset also follows an abortive close after the read. |
| A backend connection for each caller's, with no sharing | Built, and it failed. Holds grow a caller's pool, here from 2 connections to 26, past a server's 16 workers. In `bench/cases/grown-pool-keeps-workers`, 222 requests timed out. The unit tests had not shown that. |
| Each caller keeps one connection, and one without borrows before it dials | Chosen. That case has no timeout. |

With no second try, a connection is borrowed only if the backend has no reason to be closing it. Its last answer was 2xx and ended at least 2 ms ago, and it is not near an idle timeout.
A backend that closes without warning just as a request arrives now fails that request, as it does directly. The caller sees the same close, so its own retries apply.
That was wrong for a caller that would have dialled, and [the rule for borrowing was replaced](front-borrows-only-at-the-callers-risk.md).

## Results

Microseconds added to the median, in three runs of 1,500 requests on three cores, with the two fronts interleaved (`BenchmarkFrontOverhead -front-before`):

| | Before | Now |
|---|---|---|
| HTTP/1, 1 KiB | 293, 289, 286 | 254, 256, 244 |
| HTTP/1, 256 KiB | 341, 399, 475 | 274, 336, 390 |
| gRPC, 1 KiB, whose code did not change | 266, 239, 244 | 250, 216, 218 |

The last row shows that about 20 µs of each gain is the benchmark's own bias.

The package went from 3,274 lines to 3,205, of which 19 are a new header. The design with no sharing had 3,128. That misses the aim of a clearly smaller front.
A third of it joins HTTP/2 connections frame by frame. Ending those in a library would save the most, but would give up the end-to-end stream limits and GOAWAY that several fixes rest on. It was not tried.
