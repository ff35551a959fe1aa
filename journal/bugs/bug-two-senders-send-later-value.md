# With several running workers, a later value in a spool file replaced the first

**Found by:** A tester, which is a model, trying [the fix for one sender](bug-later-value-sent-first-by-file-time.md).

**How it showed:** While the agent was down, one worker spooled 1 for 5,000 outcomes and exited. Another then spooled 2 for 20 of them and exited. Three workers ran on. When the agent returned, the ledger kept 2 for 20 of 20, in three rounds of three.

**Cause:** A sender read only the files that it could lock, and a sender's lock looked like a writer's. So the worker that sent the second file never saw the first. The earlier fix wrongly took that for a narrow race. The agent's return wakes all workers at once.

**Fix:** In both clients a writer locks its whole file, and a sender only the first byte. A shared lock on the second byte shows that a file has no writer, and such a file is read whoever is sending it. A line that is struck out meanwhile has been answered. In the tester's script, 0 of 20 were then wrong in three rounds.

**Rejected:** Reading locked files too. Every worker would parse the others' growing backlogs at each pass of an outage.

**Cost:** Every running worker now reads each left-over file once, also one that another is sending.

**Limits, from the code:** Python on Windows has one kind of lock, and works as before. Past 100,000 values, only the order of files is left.

**Tests:** `test_the_first_value_is_read_from_any_file_that_has_no_writer` and `testTheFirstValueIsReadFromAFileThatAnotherProcessIsSending`.
