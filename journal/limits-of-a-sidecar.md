# Four failures of requests that no design removes

These stood among the known issues. Each was looked at again for a design that removes it. The arguments are by reasoning, and the figures are those of the entries that they link to.

## A killed process loses the replies that it holds

A reply is held between baseline's end and the cutoff, since that wait is what lets a slower plan be served. Whatever holds it must also be
the one to send it: the caller's connection ends in that process. A kill during the hold therefore loses a reply that would otherwise have left.

| Design | Why it does not remove the loss |
|---|---|
| Send baseline at once, and the plan's result after it | The caller must then hold, and the loss moves to the caller. |
| Copy held replies to a second process | The connection dies with the first. A caller that retries needs no copy. |
| Hand the socket to a second process | That one is then the holder, and a pod's kill takes both. |
| Never hold | Only plans that beat baseline are served. `max_added_wait` comes as near to this as an operator wants. |

What can be removed is the *second* process whose death fails requests. `ebb front` is in baseline's path by its nature, since it serves callers that have not been changed.
`ebb agent` is not, and its death fails nothing.

## A held reply can time out

A caller's request fails if its timeout is less than the hold plus the round trip. Take two callers who send the same bytes, one with a timeout of 10 ms and
one with 10 s. The server must hold both or neither, so any hold at all fails some caller who has not stated its timeout. The hold ends before baseline's
p99, so such a caller already fails over 1% of its requests with no extra work.

With a stated timeout, the unknown is the round trip. The socket's own round trip, which Linux reports, is that to the nearest proxy, and is microseconds behind any mesh or load balancer.
Leaving a larger share of the timeout moves the bound and costs harvest, and only leaving all of it removes the bound. A caller that knows its distance can state it exactly, with `Request.Deadline` or `Ebb-Timeout`.

## A drain can fail an HTTP/2 call, of a busy caller or of a calm one

A process that ends must end its connections. HTTP/2 has two ways: a close, which fails every open call, and GOAWAY. At any GOAWAY, nghttp2 fails the calls that its
application has made and that it has yet to write. The server has seen no byte of such a call, so no timing avoids it. The protocol's remedy is that the client repeats the call, which gRPC does and Node does not.
[Node's own server loses as many](bugs/bug-drain-loses-node-http2-calls.md): 15 or 16 drains in 25, against the front's 16 and 18. Telling the libraries apart by their settings [was tried, and undone](bugs/bug-drain-loses-node-http2-calls.md#warning-node-ahead-of-its-answers).

| Design | Why not |
|---|---|
| GOAWAY ahead of the last answer, for every caller | Node then loses no back-to-back call, but [10 of 10 httpx callers lost one that had been run](bugs/bug-drain-fails-calm-http2-callers.md). So the front tells the libraries apart by their settings. |
| No GOAWAY | A caller that stays loses all its open calls at the end, and cannot know which were run. |
| A stream limit of 0 first | Calls queue in the caller, and the GOAWAY then fails more of them. |
| Pass the connection to the next process | A drained pod has no next process. |

A service that uses `ebb agent` has no such connection.

## When a draining front sends GOAWAY

Extra work stops and `/readyz` fails. Connected callers are asked to reconnect, with `Connection: close` or GOAWAY. The GOAWAY refuses no call, but some libraries, such as Node's and httpx, fail calls that they have in hand at any GOAWAY.
So a caller that is not gRPC gets it right behind its last open call's answer, or when idle a second into the drain, provided that it has not had two calls at once for a second. After 10 s it need only have none open, and after 15 s it gets it anyway. A `--drain` under 20 s shortens those times in proportion. If such a caller is still there and idle 250 ms later, a second one names its last stream. An idle caller is pinged first. If it neither replies nor calls in 5 s, which the drain waits for, it gets both together. Old and new connections are still served until
no request has been in hand for 3 s and every answer has been delivered, or for `--drain` at most.

A caller whose settings state no frame size, such as Node, gets it ahead of an answer instead, with no wait for a lull after those 10 s.

A caller that connects during the drain, as it may until its load balancer has seen `/readyz` fail, is asked in the same way after 20 s, or half of the time left if that is less. If requests stop sooner, such an HTTP/2 caller is asked then, and the front waits 3 s more. These times are fitted to `--drain`, so set it below the time after which the front is killed, which is 30 s by default in Kubernetes.

## What the proxy cannot do

These too are by reasoning, unless a trial is given.

- **[End a call that the backend never ends](bugs/bug-stop-leaves-hung-call-running.md).** It can only hang up, which frees no blocked worker. To free the slot would give extra work one of baseline's workers, and to confirm the stop would be untrue.
- **Save the calls in hand when it is killed.** Their connections end in it, as a front's do.
- **Tell a caller that has left from one that has closed only its sending half.** Both send one FIN, and only bytes written to the caller show which it was. Before the backend has accepted, the only ones to write are the seven that begin every HTTP/1 answer, `HTTP/1.`.
  Those were tried on plain sockets, one every 150 ms. A direct caller that had left reset the connection at the first. But each TCP relay that passes half-closes on hid it for two more: it took 3, 5 and 7 bytes behind one, two and three relays, and behind four it never showed.
  Nothing tells how many relays there are, or how far away, so silence does not prove that a caller has stayed. That was not built into the proxy.
  So behind [a full listen queue](bugs/bug-proxy-queues-for-full-backend.md) it must reset both or risk running both, and to run an abandoned call is worse.
