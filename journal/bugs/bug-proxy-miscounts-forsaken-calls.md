# A proxy that started counted some hung calls twice

- **Found by:** a developer, which is a model, when `TestAHungCallKeepsItsSlotAcrossARestart` failed once in a full run.
- **How it showed:** "there is room for 0", with one hung call and two slots. Beside a process that opened and closed connections, the test failed in its sixth run, and about three reads in five counted 200 calls as 205 to 648.
- **Cause:** `/proc/net/tcp` is read a page at a time, and the kernel finds its place again by counting, so sockets are repeated when others come and go. By the same means one can be skipped, which would have freed a hung call's slot; that was not seen.
  Sockets were also matched by port alone, so a server on another loopback address passed for the backend.
- **Fix:** The proxy asks `sock_diag` for the listening and half-closed sockets of one port, which the kernel picks out in one pass, and keeps those at the backend's address. If the kernel refuses, the log says so, and slots that are held stay held.
- **Rejected:** Dropping the repeats, which leaves the skips.
- **Tests:** `TestForsakenCallsAreCountedOnceWhileOtherConnectionsComeAndGo` and `TestAnotherServerOnTheBackendsPortIsNotTheBackend` in `internal/host/proxy`. Each failed 10 of 10 runs before.
- **Cost:** A sandbox with no `sock_diag` shows the proxy nothing, as on systems other than Linux.
