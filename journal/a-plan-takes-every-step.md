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

Under asyncio a step is a coroutine, which the plan may put in a task. Ebb already saw each task of a plan being made, to charge its CPU. It now also notes whether the task's outcome was taken, and a step counts only if that holds for every task between it and the plan.
That needs a subclass of `Task`, so the application's own task factory no longer makes a plan's tasks. A plan that only waits for a task with `asyncio.wait`, and never asks for its result, now fails with an error that says so.

The conformance suite's `impatient` plan goes on without a call that then succeeds, and must fail in every client.

## What no design can see

Take two plans that each start a thread, which takes a step's result and puts it in a variable. One plan returns that variable's value, and the other a default. Both make the same calls into Ebb at the same times, and Ebb cannot look inside a result.
So any design serves both or neither, and the first is how every concurrent Go plan is written. A goroutine behind a `select` with a timer is such a pair. So is an executor's future or an `asyncio.gather` that has taken its steps' results and is then ignored.
Ebb could see the last only by patching asyncio for the whole process. In each case the reply is exactly what the plan's function returned, after it had been given every answer in time.
