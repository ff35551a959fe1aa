# A Python plan whose executor's job timed out in the queue was served in part

**Found by:** A tester, which is a model.

**How it showed:** A plan waited 10 ms for a read on a busy `ThreadPoolExecutor`, caught the timeout and cancelled the job. 25 of 100 and 21 of 101 enhanced replies lacked that read. 0.4 has it too.

**Cause:** Only a step that had begun was counted, and the job had not begun. The same held for a thread, and for a task that `asyncio.wait` left behind at a semaphore.

**Fix:** A scope notes the work that it needs, and fails if any has not run to its end by the return. It needs what it has waited for or cancelled, in any way that the standard library has, and what it has started as `copy_context().run`. The client inside a step is exempt, as is a task that the plan never awaits.

**Rejected:** Failing at each timeout, which ends a plan that polls a job until it is done. Needing every job that a plan submits, which ends a plan whose library sends a metric on an executor.

**Cost:** A plan that gives its context to a job and leaves it running now gets baseline, with an error that says why.

**A second fix:** A wrapper hid the context, as in `submit(lambda: context.run(read))`. Ebb now looks for it in the work's arguments, closures, partials and the attributes of the object whose method runs, which takes about 10 µs in a plan and runs none of the service's code. On real processes, 1 of 5 enhanced replies had been partial before the plan was stopped. With the fix, 0 of 302 were, and it was not stopped.
A wrong match can only cost a plan. Two were found and are exempt: the method of an asyncio task, and an executor's thread whose initializer gets the context.

**Left:** Work that goes to the service's own workers by a queue, a context that is kept deeper, and a task that is never awaited, if the plan then waits only on a queue of its own. Up to its return, such a plan makes the same calls as a sound one that queues a metric, so no rule can serve one and refuse the other. Once a thread's job begins its step, the plan is stopped in that process, but the replies before that are partial. `test_a_plan_that_gives_up_on_hidden_work_through_a_queue_is_unfinished` is expected to fail. [Java](bug-java-plan-gives-up-on-its-own-job.md) has the same kind.

That stop goes by the plan's name, where Java's goes by endpoint too. So a sound plan of that name loses its harvest. It was left so, since endpoints that share the faulty code would each serve partial replies, or fail a request, before they were stopped.

**Tests:** `test_a_plan_that_gives_up_on_a_queued_job_is_unfinished`, and `test_waits.py`.
