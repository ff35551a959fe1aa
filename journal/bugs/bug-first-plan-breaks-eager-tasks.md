# The first asyncio plan broke every later anyio task group

**Found by:** A tester, which is a model.

**How it showed:** With the eager task factory, all requests failed from then on, even after a stop.

**Cause:** Ebb's task factory stayed on the loop, and anyio no longer knew the one behind it.

**Fix:** Ebb wraps the loop's `create_task`, and leaves its factory alone.

The first fix set the factory only during the turns of a plan's tasks. A tester showed that a task made by a callback then escaped Ebb, and its plan was served in part.

**Tests:** `test_the_loops_task_factory_stays_as_it_was` and `test_a_task_that_a_plans_callback_makes_is_the_plans`.
