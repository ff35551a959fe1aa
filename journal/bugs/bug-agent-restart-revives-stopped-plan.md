# A plan that a client had stopped ran again after each restart of the agent

**Found by:** A tester, which is a model.

**How it showed:** A Python plan that gave up on a thread was stopped in its worker, as the manual says. After each restart of the agent, that worker served another partial reply as `enhanced`.

**Cause:** Both clients kept such stops in their connection, and asyncio's has one for each loop.

**Fix:** The client keeps them, for the life of its process. So it does a Python plan's ration of reads with no turn.

**Cost:** A plan that is stopped in error now stays so until its process is replaced.

**Tests:** `test_a_plan_stays_stopped_when_the_client_connects_again`, `test_a_plan_stays_stopped_on_a_clients_next_loop` and the end of `testAPlanWhoseJobHasBegunAStepAfterItsReturnIsNotServedAgain`.
