# A baseline that awaited a plan's future on a loop got the plan's error

**Found by:** A tester, which is a model, trying [the fix for threads](bug-threads-shared-read-fails-baseline.md).

**How it showed:** A plan's thread led a single flight, and baseline joined it through `asyncio.wrap_future`. 3 of 1,374 requests failed with the plan's error.

**Cause:** Ebb saw only threads that block on a plan's future. A loop adds a callback instead.

**Fix:** Ebb already sees `wrap_future` make its future. In a baseline, that now counts as a wait, until either future is done or cancelled. The tester's load was not run again.

**Cost:** In a baseline, each `create_future` looks at its caller once a plan has run. [An unwanted plan reads on](bug-unwanted-plan-reads-on.md) during such a wait, as during a thread's.

**Test:** `test_a_read_is_made_without_its_turn_while_baseline_awaits_it_on_a_loop`.
