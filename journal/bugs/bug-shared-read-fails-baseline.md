# A read that baseline shared with a plan failed with Ebb's error

**Found by:** A tester, which is a model.

**How it showed:** 25 of 11,150 requests failed, and with a frozen agent some hung.

**Cause:** A task that a plan starts is the plan's, so its read awaited a turn and ended with the plan.

**Fix:** Every way of awaiting a task adds a callback, so Ebb sees a shield, and sees baseline join. Such a task's read still asks for its turn, but stops waiting when baseline joins, and is made even if refused. The plan fails instead. A task that the plan never awaited, such as a batcher, goes on reading once the plan is over.

The first version gave every such read baseline's connections, and a tester showed a plan's shielded reads using them all up. A read now has those only once baseline has joined, or a second past the cutoff.

A batcher's read that was refused its turn still failed baseline. Making the read of every task that is not yet awaited would flood a store just when it is slow. So a task counts as shared once its maker has waited for something that is neither a step nor a task. As in Go, a plan may have one such refused read in 100 starts, after the first five, and fails its other starts before they run. Reads that begin after the plan's end are not rationed.

**Tests:** `test_a_read_that_baseline_shares_neither_waits_for_ebb_nor_gets_its_error`, `test_a_batcher_that_a_plan_has_started_goes_on_reading_for_baseline` and `test_commands_that_baseline_shares_are_made_after_their_plan_has_ended`. `test_a_batchers_read_that_is_refused_while_its_plan_runs_is_made` and `test_a_shielded_command_that_baseline_has_not_joined_uses_the_plans_connections` cover the later finds.
