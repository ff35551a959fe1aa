# A running process's later value replaced one that an ended process had left

**Found by:** A tester, which is a model.

**How it showed:** A worker recorded 1 for 20 replies and was killed. Two seconds later a running sibling recorded 2. The ledger kept 2 for all 20.

**Cause:** A process knew only the files of its last look, and looked every 10 s.

**Fix:** In both clients, a batch goes only after a look that began after its outcomes were recorded. So one look serves a whole backlog. It runs on a thread of its own, and a folder that hangs holds up one batch for 1 s. In the tester's script, 0 of 20 were then wrong.

**Wrong guess:** That such a look could also forget the values of files that had gone. `test_a_later_value_does_not_overtake_an_earlier_processes` then saw the later value, which the ledger would have ignored. Only a try of the whole folder forgets.

**Missed at first:** Python's last posts at an exit did not wait for that look, and a tester saw 20 of 20 later values win. They now do, as `test_an_exits_last_posts_wait_for_the_first_values_that_are_being_read` shows. They ask for no look of their own, so an outcome that waits behind an unanswered batch can still overtake one that was left since the last.

**Cost:** Up to ten times a second while it records, a process lists the folder and tries a lock on each sibling's file.

**Tests:** `test_a_later_value_does_not_overtake_one_that_was_left_since_the_last_look`, its namesake in Java, and `test_a_folder_that_hangs_holds_up_only_one_batch`.
