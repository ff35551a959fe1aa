# A second app in one process undid the lock on a live spool file

**Found by:** A tester, which is a model.

**How it showed:** With two apps under uWSGI, or two in one Tomcat, a kill in a ledger's outage lost 98 to 100 of 100 outcomes. The process had been writing to a deleted file.

**Cause:** A POSIX lock is the process's: it excludes no other descriptor there, and closing any of them ends it. The list of open files that made up for this was one for each interpreter or class loader. So the live file passed for a leftover, and was sent and deleted. The writer looked for that only after an idle second.

**Fix:** On Linux, Python takes the lock of the open file, which excludes its own process and still excludes Java's. A forked child closes what it has inherited. Java keeps its list in system properties, which all class loaders share. Both writers also check at each write that their file exists, and otherwise write it anew.

**Rejected:** The process's id in the file's name. A restarted container has the same id, and would never send what it had left.

**Cost:** One more system call for each write. A child of a fork that runs no hooks, such as a worker of uWSGI's, keeps a file of its parent's locked, and so delays its sending.

**Tests:** `test_another_interpreter_of_the_process_neither_claims_a_live_file_nor_unlocks_it`, `test_a_forked_child_does_not_keep_its_parents_file_locked`, `test_a_file_that_is_deleted_is_written_anew_with_the_next_outcome` and `testAnotherClassLoadersClientDoesNotOpenALiveFile`.
