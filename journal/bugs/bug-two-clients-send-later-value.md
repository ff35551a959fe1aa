# A process with two clients sent a later left-over value before the first

**Found by:** A tester, which is a model, trying [the fix for two processes](bug-two-senders-send-later-value.md).

**How it showed:** While the agent was down, one worker spooled 1 for 5,000 replies and exited, and another spooled 2 for 20 of them and exited. A worker with two clients ran on. The ledger then kept 2 for 20 of 20, in three rounds of three, in Python and in Java. With one client, it kept none.

**Cause:** Each client learns first values by itself, but a process opens a file only once. While one client has the first file open, the other passes over it, and sends the second.

**Fix:** On Linux, Python's locks belong to a descriptor, so each client now opens the file for itself. On macOS the bug remains. Java's locks belong to the process, so its clients share what they have learned, unless they are in different class loaders. In both, a value that waits in any client of the process also beats a later one, which it did not before.

**Not done:** Two running processes are still ordered by arrival. Each would have to parse all of its siblings' outcomes, and that would still not order two hosts.

**Tests:** `test_the_first_value_is_read_from_a_file_that_another_client_of_the_process_is_sending`, `test_a_later_value_does_not_overtake_one_that_waits_in_the_process`, and their like in `OutcomesTest`.
