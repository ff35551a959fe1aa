# Open: a process with two clients sends a later left-over value before the first

**Found by:** A tester, which is a model, trying [the fix for two processes](bug-two-senders-send-later-value.md).

**How it showed:** While the agent was down, one worker spooled 1 for 5,000 replies and exited, and another spooled 2 for 20 of them and exited. A worker with two clients ran on. The ledger then kept 2 for 20 of 20, in three rounds of three, in Python and in Java. With one client, it kept none.

**Cause:** Each client learns first values by itself, but a process opens a file only once. While one client has the first file open, the other passes over it, and sends the second.

**Tried:** No fix, for lack of time. Opening the file twice was rejected by reading: off Linux, closing either descriptor ends the lock. The clients of a process must share what they have learned.

**Test:** `test_the_first_value_is_read_from_a_file_that_another_client_of_the_process_is_sending` is expected to fail. Java has none.
