# `close()` sent what others had left only in a process that had just begun

**Found by:** A tester, which is a model.

**How it showed:** A worker left 40,000 outcomes while the agent was down. After its return, a sibling's `close()` returned at once, and left 35,000 (Python) or 38,000 (Java) in the folder. They are lost if the folder ends with its pod.

**Cause:** `close()` and the exit waited only for the process's first try of the folder, and asked for no new one.

**Fix:** Both clients ask for a try, and wait for one that began after they asked. In the tester's script both then sent all 40,000, in under 3 s.

**Cost:** Each `close()` and exit lists the folder once more, within the limits that it had.

**Tests:** `test_close_sends_what_others_have_left_since_the_last_look`, and its namesake in Java.
