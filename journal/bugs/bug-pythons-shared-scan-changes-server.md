# A Python scan that baseline shared went on at another server, and missed members

**Found by:** A tester, which is a model, showed it in Go and read it in Python. A fixer, also a model, reproduced it with two real servers and a scripted agent.

**How it showed:** The plans' client had its own server. Baseline joined a plan's `sscan_iter` halfway, and got only part of the set, with no error and no fault.

**Cause:** Once baseline waits, a read uses its client, so the next page carried a cursor that another server had given. [Sending a failed read again](bug-dead-replica-fails-pythons-shared-read.md) did the same when the plans' server was dead.

**Fix:** A plan remembers which client gave each cursor, and that page goes there. Only a first page is sent again, and no pipeline with a scan is.

**Rejected:** Starting again from cursor 0. Redis allows repeats, but a service that has never seen one would count half of its set twice.

**Cost:** A baseline that joins a scan waits on the plans' connections for the rest of it, and gets their error if that server dies meanwhile.

**Tests:** `test_a_baseline_that_joins_a_scan_gets_all_of_it`, `test_a_cursor_of_the_plans_server_is_not_sent_to_baselines` and `test_a_shared_scan_that_began_on_baselines_client_stays_there`.
