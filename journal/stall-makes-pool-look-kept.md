# A lead that did not repeat: a stall makes a pool look kept

**The lead,** by reading `churn.go`: while a backend stalls for over 3 s, callers with a limit on their threads open all the connections that they may, and then no more. The front takes that number for kept.
Holds might then keep more connections than the backend has workers.

**Tried:** `bench/cases/stall-makes-pool-look-kept`, with 24 threads, 8 workers, holds that need 12 connections, and a pause of 5 s. It ran twice as it is, and twice with a pool that keeps only 4 idle connections.
Only the 24 requests that met the pause took over 1 s, as with extra work stopped. Half of the answers of the next 30 s were enhanced, against three quarters with no pause.

**Why, by reading:** An answer that has waited past its cutoff is not held, so its connection ends by itself, which lowers the number. And connections that open after a hold has closed one count as reconnects, whose waits rest plans.

**Not tried:** A stall in light traffic, with a pool that never closes a connection, and a rise in load afterwards.
