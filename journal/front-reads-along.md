# The front reads along with paired connections

## Problem

`ebb front` is in baseline's path for every request, must be able to replace an answer, and aims to add at most 150 µs. The proxy had shown what net/http's
reverse proxy does to baseline: duplex bodies cut short, refused streams not retried, cancelled streams starving a connection.

## Options

Added to the median of a 1 KiB request, in µs, each pair within one run of `BenchmarkFrontOverhead` with `-front-rival`. The 32-core VM had a load average of about 70,
so figures compare only within a pair.

| Against the chosen design | Cores | HTTP/1.1: rival, chosen | gRPC: rival, chosen |
|---|---|---|---|
| net/http's server and reverse proxy around `Do` (`bench/reverseproxy`) | 1 | 129, 88 | 408, 198 |
| | 2 | 217, 143 | 883, 454 |
| | 22 | 739, 376 | 1,382, 584 |
| Copying bytes, which cannot serve a plan (`bench/bytecopy`) | 1 | 51, 79 | 89, 156 |
| | 2 | 90, 133 | 126, 261 |
| | 22 | 126, 183 | 269, 512 |

Other runs on 22 cores were worse, up to 473 µs over HTTP and 711 over gRPC. The copier then added 230 to 240, so on that machine no sidecar met the aim.

## Choice

One backend connection for each caller's. HTTP/1 is copied while net/http's parsers read along. HTTP/2 is relayed frame by frame under the same stream numbers.
It passes the proxy's differential tests. The proxy's conduit could not be used as it is, since it never holds one stream back or writes an answer of its own.

Baseline counts as done when its answer begins, so no answer is buffered beyond a window, and streams need no case of their own. The cutoff is then a little low,
which errs towards the latency promise.

| Change | Gain by itself |
|---|---|
| System calls that do not tell the scheduler, and so do not wake its monitor thread | About 50 µs over HTTP and 25 over gRPC, on 22 cores. Kept. |
| `Do` as a coroutine of the HTTP/1 reader | Two wakes fewer. The machine was too noisy to measure it alone. Kept. HTTP/2 cannot do the same, because a held answer would stop every stream. |
| Yielding before a write, so that an answer leaves with the pings around it | 7 µs of 400, within the noise. Dropped. |
| `GOMAXPROCS=1` | None that showed, and a plan's copying would queue ahead of baseline. Dropped. |

## What went wrong

- The benchmark first called each way in a fixed cycle, so one always paid for the pings that the one before had left behind. The order is now random.
- With gRPC's Python client against a server that recycles connections every 500 ms, 9 to 15 large calls failed in each 25 s. That looked like the front's fault. Directly, 14 to 16 failed.
- The guide's first 1% roll-out measured nothing: 281 of the 353 requests inside it ended as `ramping`. The leader set coverage ceilings as a share of all requests,
  and clients applied them to the requests inside the roll-out. Clients now count every request.
- Of the two full runs of the guide since, one gave an uplift of 0.187 (0.117 to 0.256) and one 0.104 (0.050 to 0.159), against a true 0.213. In the second, the 55 held-out requests
  scored 0.867 against 0.779 for all others, which chance gives 2 times in 10,000. No cause was found. Three runs of the example, with 125 to 186 held out, all held the truth.

## The aim was missed

The front [adds over 200 µs](../docs/front.md#speed), against the aim of 150 µs. It is one more hop, and on the VM that was measured, most of a hop's time is the waking of an idle core.
