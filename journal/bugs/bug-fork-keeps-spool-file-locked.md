# A fork just after `ebb.Client()` left spool files locked and unsent

**Found by:** A tester, which is a model.

**How it showed:** A service made its client and then a `multiprocessing.Pool`, while its agent was down. In about a third of starts, one or two left-over files were never sent while the pool lived: 6 to 16 outcomes of 144 to 240.

**Cause:** The client's thread had opened a file, and awaited the interpreter to note the descriptor. A child that was forked just then could not find it to close it. The parent's later lock belonged to the open file that both shared, and closing the parent's copy did not end it.

**Fix:** A fork waits while a file is being opened, as it does for the log. And the process that opened a file unlocks it before closing it, which covers forks that run no hooks. In the tester's script, 0 of 144 were then missing. Java does not fork, and its locks are not inherited.

**Cost:** While the spool's disk hangs in an `open`, each fork waits 1 s.

**Tests:** `test_a_child_that_is_forked_as_a_file_is_opened_does_not_keep_it_locked` and `test_a_file_that_is_closed_is_unlocked_whoever_else_has_its_descriptor`.
