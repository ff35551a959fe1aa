# Three ways in which the front failed requests

A review, by a model, asked for each to be fixed or shown to be a limit. Each was measured against the same caller with no Ebb, on a busy VM. The scripts are in `bench/cases`.

## A gRPC hold and the backend's close

[An earlier fix](bugs/bug-grpc-hold-idles-out-behind-nginx.md) sent a GOAWAY of the front's own, and broke grpclib. Now gRPC has the rule that other HTTP/2 had: a hold ends once the backend has had no call for 750 ms.
A backend's own GOAWAY leaves in one write with the answer that was held, since nginx keeps a connection unless the read that ends its answer has the GOAWAY too.

These are failed calls in single runs of `hold-meets-grpc-close`, with plans of 0.3 to 1.3 s. Up to 40% of the time was stolen, and the two changes were not measured apart.

| Caller, and when grpcio closes | 0.5 | Now | Directly |
|---|---|---|---|
| nginx, idle for 1 s | 10 of 5,660 | 1 of 7,532; 1 of 6,780 | 0 of 16,022 |
| grpclib, idle for 1 s | 96 of 5,053 | 9 of 3,696; 15 of 6,538 | 0 of 8,244 |
| nginx, at an age of 1 s | 3 of 8,798 | 3 of 9,840; 2 of 5,214 | 0 of 13,766 |
| grpclib, at an age of 1 s | 922 of 4,600 | 1,120 of 3,687 | 921 of 4,586 |

- **Cost:** a caller with one call at a time gets no plan that outlasts baseline by over 750 ms. That halved the enhanced answers here.
- **Left, at an idle close:** a hold of 750 ms and a pause of 250 ms still meet a timeout of 1 s. Direct callers never paused that long. This is the limit that HTTP/1 has too: a hold can move the next call into the moment of a close.
- **Left, at an age:** nginx logged "upstream prematurely closed connection" after an answer's head, once on a path with no route, so it needs no hold. The cause was not found. It is a known issue.
- **A wrong guess:** grpclib's failures at an age looked like the hold's, so a first GOAWAY was put off for 50 ms behind a held answer. That failed 777 of 3,058, and nginx then lost 13 of 10,326. The direct run showed that grpclib fails as many by itself, and the change was undone.

## A drain and HTTP/2

This is a limit. A process that ends must close its connections or send GOAWAY, and Node fails a call that it has made and not yet written when it reads one. No server can see that call.

| Node caller | Through the front | Node's own server (`PLAIN`) |
|---|---|---|
| Busy: drains that lost calls, of 50 (`drain-loses-busy-http2-calls`) | 22 | 23, and 28 with two GOAWAYs |
| Idle: calls lost, of 200 (`drain-crosses-idle-node-call`) | 59, 89, 64 | 113, 50, 56 |
| Back to back: callers that lost one, of 10 (`drain-fails-back-to-back-node-call`) | 10, 10, 10 | 0, 0, 3 |

In the last row the front is worse. Node's server sends its GOAWAY at a random moment, mostly during a call, and the front sends it behind an answer.
A GOAWAY during a call makes [httpx and undici fail a call that the backend has run](bugs/bug-drain-loses-node-http2-calls.md#warning-node-ahead-of-its-answers), and undici's settings are Node's. No moment suits both, so the front takes the loss of a call that was never sent.

**Built and undone:** leaving callers on loopback alone for 20 s, as those that come during a drain are. The last two rows then lost no call, since their callers stop sooner. But loopback does not show that a caller has no other front to go to.
In `drain-forgets-caller-that-was-busy`, 4 of 11 callers behind a balancer were not moved in time. A shorter wait would pass all three scripts, and only move the loss. Stopping the front after its caller removes it.

## A hold and a closed listener

This stays a known issue, since the same caller with no Ebb does not fail. A pool makes 800 requests after its backend has closed its listener (`closed-listener-fails-a-pool`, five rounds):

| | Failed |
|---|---|
| Directly | 0, 0, 0, 0, 0 |
| Directly, with a backend as slow as a hold | 2, 0, 0, 0, 0 |
| Through the front | 3, 44, 37, 7, 2 |

The guess was that a hold is only a slower answer, and would fail as many. It fails more, probably because the front trims a pool's backend connections to what baseline needs, where a direct pool keeps those of its busiest moment.
Each design that removes this breaks something commoner: [lending a connection gave callers each other's answers, and a spare one stalls gunicorn](bugs/bug-hold-needs-connection-that-backend-refuses.md). To hold only while the caller has another idle connection would give no plan to a caller that has one.
Lending only on loopback, and only after a failed dial, was not built: it trades a failed request for a possible wrong answer.
