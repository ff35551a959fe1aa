# `ebb members add` grew a pilot's abandoned copy

**Found by:** A tester, which is a model.

**How it showed:** A pilot and its abandoned copy both led. A change that was aimed at the pilot went to the copy. That made the pilot a stray, and the grown group had no stop.

**Cause:** The command tried leaders in the order of their addresses.

**Fix:** It refuses while two leaders have one id, and names both. Preferring the address in `--server` would still guess when that lists both.

**Test:** `TestAChangeOfMembersDoesNotChooseBetweenTwoCopies`.
