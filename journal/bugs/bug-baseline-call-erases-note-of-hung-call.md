# The end of a baseline call erased the note of a hung one

- **Found by:** a tester, which is a model, while trying to break a fix.
- **How it showed:** A proxy was killed with two hung extra calls and two abandoned baseline calls in its backend. The next removed both notes, and after one more restart `ebb stop --wait` was confirmed.
- **Cause:** Each forsaken socket that closed was taken for a noted call's.
- **Fix:** Notes go only as they come to outnumber the sockets that are still open.
- **Test:** `TestAnotherCallsEndLeavesTheMarkOfOneThatHangs` in `internal/host/proxy`.
- **Cost:** A note can outlast its call, until the other calls have ended too.
