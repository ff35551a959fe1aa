# One call for a connection, in a twin too

## The problem

A twin kept its connections to an HTTP copy. A tester, a model, gave it a server that repeats 5% of its answers 20 ms later, and 18 of 950 enhanced replies were the request's before. HTTP/1.1 has nothing that ties an answer to its call.

## The options

| Option | Wrong replies | Why |
|---|---|---|
| Keep connections | 18 of 950 | |
| Keep none once a stray answer has been seen between calls | Not counted | The first stray can still cross a call, and a test showed that. |
| Have the server echo an id | | It must run unmodified. |
| **One call for a connection, with the next dialed ahead** | 0 of 970 | It holds by construction, and is the code that a replica's proxy has. |

The pool of kept connections is gone, and so is the sending of a call again.

## What it costs

Python's `http.server`, which starts a thread for each connection, with calls of 1 ms at 60 requests a second. These are three pairs of 20 s, side by side, **on a machine that other work had filled**. CPU is per enhanced reply, so it includes idle looks and late jobs.

| Connections | Enhanced | The sidecar's CPU, ms | The copy's CPU, ms |
|---|---|---|---|
| Kept | 40, 47, 75% | 1.2, 0.9, 0.8 | 1.7, 1.3, 1.3 |
| One for each call | **19, 40, 50%** | 2.5, 1.7, 1.5 | 2.9, 2.4, 2.3 |

So a call costs about 2 ms more there, and 15 to 52% fewer were served. A right answer comes first.

**Harvest was not raced again**, for want of a quiet machine. [The twin's races](a-twin-on-several-cores.md) all kept connections. One of them, with a Go server and calls of 4 ms on one core, served 19% of the spare CPU with a new connection and goroutines for each call, against 23% with neither. Calls still start no goroutine, and one that finds the copy idle has its connection ready. Calls that overlap dial their own, so the loss should be greatest on several busy cores. gRPC is not affected, since its streams have ids.

Next: `go run -C bench ./twin race hosts=4,cores=1 side=20,place=idle`, before and after.
