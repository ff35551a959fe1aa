# A Python plan that gave up on its own thread, or on a task of its own loop, was served in part

**Found by:** A tester, which is a model.

**How it showed:** A plan called `join(timeout)` or `asyncio.wait(timeout=...)`, and went on with a default. The step ended before the plan did, so the reply was `enhanced`.

**Cause:** Any thread with the plan's context put its answers straight into the plan's hand, and Ebb made tasks only on the loop that called `do`.

**Fix:** An answer reaches the plan only by a way that Ebb sees. A thread holds its answers until the plan has joined it, and a `join` that times out forfeits them. Ebb makes a plan's tasks on every loop, and `run_coroutine_threadsafe` leaves the answers with its future. A task that Ebb did not make takes nothing.

A plan may begin to wait before its thread's first step, and a new loop's tasks exist before any step. So the first plan wraps `Thread.join`, `Future.result` and `create_task` on their classes.

That showed a second bug. An executor's future got its hook only at a step's end, so a plan that was already waiting in `result()`, or used `map`, always failed. The test had waited for the job first.

**Rejected:** Failing every step on a bare thread, which ends plans that join theirs. Adopting a task at its first step: its class cannot be changed, and an `await` of a finished one runs no Python.

**Cost:** A plan that collects its threads' results from a queue must now join them too. One that makes steps on greenlets or on `multiprocessing`'s thread pool fails, and must use an executor.

**Tests:** `test_a_plan_that_ignores_what_its_own_thread_or_loop_has_got_is_unfinished` and `test_a_plan_that_waits_for_its_own_threads_jobs_and_loops_is_whole`. The first had used a thread that was joined with no timeout. That plan is whole, so it moved to the second, and three that do give up took its place.
