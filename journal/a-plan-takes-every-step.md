# A plan must take the result of every step

## The problem

A Python or Java plan could stop waiting for a step, use a default in its place, and still be served. It was enough that the step ended before the plan did. That is a partial reply with the label `enhanced`, against promise 3.

In Go a step is a blocking call, so it cannot end without handing its result to the plan's code. A `CompletableFuture` or an asyncio task ends whether or not anyone is listening.

## Options

| Option | Outcome |
|---|---|
| Detect each way of giving up | Built for Java, with 14 overridden methods. [Testers found more ways](bugs/bug-java-plan-races-a-step.md), and `isDone` and `allOf` cannot be judged at all. |
| Track which Java futures were taken | Not built. `allOf` calls no method of its inputs, so correct plans would fail, and a timeout behind another future's `thenCompose` would still pass. |
| Fail a plan when a waiter leaves an asyncio task | Not built. A loop over `FIRST_COMPLETED` leaves and returns, and a plan that polls `done()` never waits. |
| **A step counts only once the plan has taken its result** | Chosen. |

In Java, a step is no longer a future. Its only method is `join()`, and a plan is blocking code. That deleted all the detections, and a change of threads for each answer. It costs a thread for each running plan or part, until the cutoff at most.
Python's client for threads already worked so.

Under asyncio a step is a coroutine, which the plan may put in a task. Ebb already saw each task of a plan being made, to charge its CPU. It now also [follows each answer](#following-the-answers) from task to task.
That needs a subclass of `Task`, so the application's own task factory no longer makes a plan's tasks. A plan that only waits for a task with `asyncio.wait`, and never asks for its result, now fails with an error that says so.

The conformance suite's `impatient` plan goes on without a call that then succeeds, and must fail in every client.

## Following the answers

The first version gave each task a flag, which any call of `result()` or `exception()` set, and required it of every task between a step and the plan. It asked whether a task was looked at, and not by whom.
So a partial plan was served if a done-callback logged the task's error, if a watcher task awaited it, or if `wait_for` cancelled it between two steps. And a plan that cancelled its idle queue workers was never served.

Now each task holds the set of answers that have reached it, and taking its result copies them to the taker. A plan must return with all of them in hand. Whatever Ebb does not know as taking leaves them behind, which fails the plan.

| Option | Outcome |
|---|---|
| Only Go's rule: no step failed or is unfinished | It serves the `impatient` plan. |
| Count `result()` and not `exception()` | A callback can log with either, and a task group calls only the second. |
| Require the plan to be woken by each step | `gather` wakes it only for the last. |
| Require the plan to be blocked throughout each step | It fails a plan that starts a `gather`, does other work and then awaits it. |
| Count the answers of any cancelled task | It serves a plan that gave up between two steps. |
| **Answers pass only to a task of the plan, directly or through asyncio's own callbacks** | Chosen. A worker's pass when the plan's own code cancels it while it awaits an empty queue. |

Only the last was built. Of the new cases in `test_client.py`, five partial plans were served before it.

## No cancelling

The exception for idle workers lasted an hour. A tester and a reviewer, both models, showed that a task which waits for a connection from a queue looks the same. The tester found four more ways to be served in part, and each cancelled a task: a `gather` that times out with `return_exceptions`, for one.

So the exception is gone, and one rule replaces it: **a plan fails if one of its tasks is cancelled before its result is taken.** A timeout is a cancellation. Only the library inside `http` or `read` may cancel, as HTTP clients do while they connect, since that step must still succeed.
On a real agent with Python 3.10 and 3.14, none of the tester's partial plans was then served. The cost is that a whole plan which cancels its workers gets baseline, with an error that says why.

## What no design can see

Take two plans that each start a thread, which takes a step's result and puts it in a variable. One plan returns that variable's value, and the other a default. Both make the same calls into Ebb at the same times, and Ebb cannot look inside a result.
So any design serves both or neither, and the first is how every concurrent Go plan is written. A goroutine behind a `select` with a timer is such a pair.
An abandoned `asyncio.gather` [no longer is](bugs/bug-abandoned-gather-served-in-part.md), nor is [the future of Python's executor](bugs/bug-plan-thread-timeout-served-in-part.md). In each case the reply is exactly what the plan's function returned, after it had been given every answer in time.
