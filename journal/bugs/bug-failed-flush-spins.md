# A database whose disk had failed filled a core

CI's first run on 8 cores hung for 27 minutes in `internal/quorum`. Only the end of its stacks was kept, which showed a flush in a sync.

**The first guess** was the tests' disk in memory. Its `Lock` takes a read lock twice, and deadlocks with a copy that comes between, as its `Link` was known to. That is real: `internal/base/memdisk`'s test hangs at once without the fix. But 84 runs of the tests with slow syncs and copies never met it.

**The cause that did show** came in the fourth run of `go test -run LooksWhole ./internal/quorum -hasty-seeds 16`, on two seeds at once. Each process had started millions of goroutines. Pebble tries a failed flush again at once, until its database is closed, and closing waits for the node's other work, such as a slow sync.
On real time that wastes a core until then. On virtual time the sync never ends, since time passes only while nothing computes.

A failed database now pauses for 10 ms at each try. `TestADatabaseWhoseDiskHasFailedWaitsToBeClosedWithoutSpinning` hangs without that. The same command then passed 25 times in a row. No test's seed or limit changed.

CI's log now ends with the names of the tests that failed, and the goroutines that wait for a mutex.
