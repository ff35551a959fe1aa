# A Python scan that baseline shared went on at another server, and missed members

**Found by:** A tester, which is a model, showed it in Go and read it in Python. A fixer, also a model, reproduced it with two real servers and a scripted agent.

**How it showed:** The plans' client had its own server. Baseline joined a plan's `sscan_iter` halfway, and got only part of the set, with no error and no fault.

**Cause:** Once baseline waits, a read uses its client, so the next page carried a cursor that another server had given. [Sending a failed read again](bug-dead-replica-fails-pythons-shared-read.md) did the same when the plans' server was dead.

**Fix:** A plan remembers which client gave each cursor, and that page goes there. That is only where the two clients have different addresses. Only a first page that baseline awaits is sent again, and no pipeline with a scan is.

**Two mistakes in the first fix,** which a tester found on real processes: It held scans to the plans' client even with one server, so a joined scan failed when the plans' pool was full. And it sent any shared first page again, so the later pages of many scans filled baseline's pool.

**Rejected:** Starting again from cursor 0. Redis allows repeats, but a service that has never seen one would count half of its set twice.

**Cost:** With two servers, a baseline that joins a scan uses the plans' connections for the rest of it. It gets their error if that server dies or their pool is full.

**Tests:** `test_a_baseline_that_joins_a_scan_gets_all_of_it`, `test_a_cursor_of_the_plans_server_is_not_sent_to_baselines` and `test_a_scan_that_baseline_has_not_joined_takes_none_of_its_connections`.
