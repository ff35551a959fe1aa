# A store's client says whose a call is

## The problem

In 0.5 one client served baseline and plans, and Ebb moved a plan's call to a second client behind it. A plan may begin work that baseline joins, such as a cache's fill. So Ebb had to guess who would wait for each call, and send it again on baseline's client when the guess was wrong. That needed a list of commands that only read, a list of errors that mean "not run", a record of cursors and scripts, a look at the stack for `Script.Run`, and three private fields of go-redis.

A review by a model counted 35 bugs in these 1,632 lines. Seven were still open, and one returned part of a set with no fault at all.

## Options

| Option | Outcome |
|---|---|
| Keep guessing, and send every shared scan and pipeline to baseline's client | Not built. It mends the wrong answer, and adds to another open bug: those calls can use up baseline's pool. |
| Two clients, and refuse a plan on baseline's | Not built. A program written for 0.5 would then fail the baselines that share its fills. |
| Two clients, and serve a plan that uses baseline's | Not built. Its reads would take no turns, and the mistake would pass a unit test. |
| **Two clients. A plan's call on baseline's is made, fails the plan, and is rationed** | Chosen. A program that has not been changed loses that plan. It loses requests only if baseline's pool has no connection to spare: 7 of 8,464 did with a pool of one, and none once the plan called its own client. |

The design of 0.5 is whole at commit b21539d9. The adapters went from 953 lines to 366 in Go, and from 679 to 439 in Python. About 150 came back as `client.Store`, which gRPC and HTTP share.

A command now makes 3 allocations on baseline's client and 5 on the plans', where it made 4 and 9. Its time in the hooks was 0.5 to 0.8 µs and 1.8 to 2.9 µs, against 0.9 to 1.0 and 2.0 to 2.9. That is `go test ./ebbredis -run '^$' -bench ACommand -benchmem`, three times alternately on a machine too busy to tell the plans' times apart.

## Details that were not obvious

- **The plan's end cancels its context, which would refuse the call after all.** So the call gets a context that keeps the caller's own timeout, and otherwise ends a second after the cutoff. With no end at all, one hung server would keep every plan from starting. Python puts off the plan's cancellation instead.
- **`NOSCRIPT` needs no record.** If it ended the plan, the script would never be loaded. If it were no error, a plan that ignores it would be served in part. It now spoils the plan and lets it run on. That costs the plans in flight, once for each script and server.
- **A handshake that outlasts its plan.** 0.5 kept the command back by overwriting its private arguments. Now the handshake fails, and a `PING` opens another connection. A wrong guess: one `PING` is not enough, since go-redis has a second pool for pipelines. The old test showed that.
- **`ContextTimeoutEnabled` is needless.** The manual said that plans fail without it, and nothing checked. Ebb never puts the cutoff on a socket, and fails a plan whose read returns after its context has ended.
- **Rings are compared by address**, since a shard's name is private. Replicas are paired by the names that they were first given.

## What it costs

- Users pass a second client, and give it their hooks.
- A fill that baseline shares takes no turn. A plan that begins one in over 1% of its starts is held back.
- Two things that private fields and rebuilt hook chains used to catch are now known issues: an ignored error in baseline's `AutoPipeline`, and a hook that is added after `Store` and hides an error. The plans' client refuses `context.Background()`, so that its own `AutoPipeline` cannot pass the store's limit unseen.

## The old bugs, on real processes

Seventeen reproductions of earlier Redis bugs have plans that call baseline's client, so as written they now serve no plan. Sixteen were changed to call the plans' client, and fifteen of those held. In the two about shared fills, one plan in 200 still shares one. The seventeenth was about hooks on a hidden second client, which is gone.

The one that failed needs a cutoff of 10 ms, on a machine whose load was about 100 on 32 cores. It served 17 of 5,960 and 9 of 5,118 requests, and 0.5 served 16 of 5,469. Nearly all the rest were `starved`, so the handshake's new fix is shown only by its test.

Unchanged, the reproduction with a shared fill had 40 of 17,025 and 1 of 23,506 baselines pass their own timeout of 50 ms. The machine's stalls are the likely cause, and that is unproved.

## What a tester found

The tester is a model, and had not seen the code written.

**Failing the plan at once failed baselines.** The first build ended a plan as it called baseline's client, and shielded only that call. A fill goes on after it, to an origin, with the plan's context. With a real server and a cutoff of 2 s, 8 of 1,025 requests failed with `context canceled`, and none on 0.5. The wrong guess was that the call is the shared work. Now the call only *spoils* the plan or the gate's job, as `NOSCRIPT` does. So it changes nothing about when any context ends. Python already worked so.

Releasing the reply at once, while the plan runs on, was rejected by reasoning. The handler's return would end the context, and fail other requests that share the fill. So the reply waits for a spoiled plan as for any other, in one start of 100. Three tests had relied on the early reply, and now make their first request on another goroutine.

**One unclosed HTTP body stopped every plan for good.** A loan now ends with its context, which closes the connection. A detached context may never end, so a body that has become unreachable is closed too. A time limit on loans was rejected: the connection would stay taken, and plans would leak one more at each try.

**In Java a later outcome beat the first**, for 60 to 1,500 of 1,500, when a killed sibling had left 95,000. Before it sends a batch, a client reads what others have left. It gave that a flat second, though its other waits go on while reading does, as Python's all do. They now share one loop.

**The default spool.** It was held to the rule for `/tmp`, where anyone can take a name. So a link to a volume, or a volume of another owner, was passed over in silence for a folder that the container loses. Under the user's home it is now taken as it is, and one that exists and cannot be written is logged. Setting `EBB_SPOOL` stranded what the default held, so every default is now read. The cost is that `EBB_SPOOL` alone no longer keeps a test's mock ledger from the account's outcomes: set `XDG_STATE_HOME` too.

**A call on the plans' client with another context** was sent with no turn, unless that was exactly `context.Background()` on Redis. A plan that ignored its failure was served. All three clients now refuse it. Nothing says whose it was, so it fails every plan in progress in the process, in Python too. That costs a plan two atomic loads. Failing only the plans that list the store was not built, since a plan may also read one that it does not list. go-redis sends its own `AUTH` through the hooks with no context, so seven commands of upkeep pass.

**A shared `Limiter`.** The manual gives both clients the same options, so a dead replica opened baseline's breaker. The plans' client now loses a limiter that is baseline's. Failing the plans, as for another `DB`, would have punished those who followed the manual.

After these fixes the tester's own programs were run once each, on real processes and at a load of about 200 on 32 cores. No request of 1,261 failed on the shared fill. Plans ran again after an unclosed body. The first of 95,000 values won in three rounds of three, and all eight placings of the spool were sent. [Names](bugs/bug-mistyped-name-escapes-limit.md) have their own entry.

## Not done

`ebb.Read` and Python's `ebb.read` wrap a client that Ebb cannot see, so they still judge by the context or the task. Making them the plan's own would have deleted `detached.go` and `_flights.py`. But a program for 0.5 that shares such a read would then fail requests after an upgrade, with no warning.
