# Tests on virtual time, and a quicker CI

**Problem.** CI took 54 minutes, in some twenty stages in a row, and refused two of five submissions for tests that depend on timing. Those tests wait up to a minute for an enhanced reply, which Ebb rightly holds back on a starved machine. The aim was 15 minutes, and to pass on a machine that loses half of its time.

## Whole clusters in a bubble

A reviewer, a model, had shown that the real server, Raft, Pebble and gRPC run under `testing/synctest`. Its patch ran bubbles in turn, and taught the monotonic clock to tell a bubble from its date.

| Option | Verdict |
|---|---|
| Bubbles in turn, in one process | Clients share the pulse and some instants, so each bubble had to begin a day after the last, and tests on the real clock then saw instants from the future. The clock's hot path needed a branch. |
| **A process for each bubble** | Chosen. Bubbles run in parallel, and share nothing. One sleeps until today's date, so the clock needs no change. The product's seam is one variable, read where it dials, listens and measures CPU. |

The tests of `e2e`, `quorum`, `ledger`, `ops/server` and `succession` moved, with their assertions, loads and seeds. One changed its load: `e2e`'s slow baseline was chosen by the clock's last digit, and is now every tenth.

## What failed

A goroutine that waits for a `sync.Mutex` stops virtual time, so a lock whose holder sleeps is a hang, and often a rare one. Single runs passed. These were found by running each package on several seeds, and one test 48 to 120 times.

| Hang | How often | Remedy |
|---|---|---|
| A second snapshot waited for the first's lock | 1 run in 3 of one test | `wait.Turn`, a lock on `sync.Cond` |
| The ledger's chores waited for a hung round | 1 run in 3 of the package | The same. A restore's lock is now a semaphore. |
| Pebble syncs under its own mutex as it opens and closes, and the test's disk was slow | 22 of 48, then 6 of 60 | Such a sync's delay is added to the next. Then 0 of 120. |
| gRPC spins on a connection whose writes fail, until its reader notices | Always, in one test | A host with no power now drops its bytes. |
| Two goroutines share a TLS handshake | Always | `TestRoles` stays on real sockets. |

- My first guess for Pebble was its compaction scheduler's polling. Turning that off hid only one of three waiters.
- The race detector crashed in two tests, with "ThreadSanitizer: CHECK failed". Go runs a bubble's due timers in one race context, from whichever thread looks at them (golang/go issue 78156). So a bubble has one thread under `-race`, and two otherwise. Fixing the number also showed a real fault: on two cores, slow services delayed a quick one's pricing.
- Letting a stuck bubble run again on the real clock was rejected. It would hide real deadlocks.

## Tests on real processes

| Failed on a starved machine | Change |
|---|---|
| The audit: 9,877 of 11,600 replies were `starved` | `slowtest.AssumeCalm`: in tests of wiring, clients ignore late timers and gates ignore the machine. More plans run, and the checks are the same. |
| The conformance suite: replies took 630 to 690 ms, of 600 allowed, and nearly all of that was baseline | That bound moved to `bench/realtime`. CI allows 10 s. |
| A roll-out's forwarded calls drew different versions, probably as a host fell silent between them. The client rightly discarded the result. | It runs in a bubble, and passed 40 seeds. |
| The rig's real fleet: one reply in a killed front end was over 5 ms late | That claim moved to `bench/realtime`. CI still allows no other failure. |
| An old node's copy raced with the ledger's change of format | The group now starts old, and upgrades its other nodes. |
| One scrape missed the leader's status, which has 2 s | The test waits for a page that has it. |
| Known bugs that show by chance did not show | `knownbug.MayShow`, in five tests |

A Python plan's p99 and the rig's pair at the default cutoff also moved to `bench/realtime`.

## The review

A reviewer, a model that wrote none of this, broke the product in about fifteen ways, and compared with 0.5's tests where one survived. It found two ways in which the new tests were weaker, and both are mended.

- **Nothing bounded virtual time.** With leases an hour too long, a test waited out the hour and passed. A bubble now fails after 10 virtual minutes.
- **The network hid data races**, since every write took one lock for its delay. Each connection now has its own.
- A zone's stop no longer excuses unheard gates, which only a starved machine made. That test now catches an early confirmation, which it missed in 0.5 too.
- A vote that ignores `floor.admits` survived the tests that the reviewer ran, in 0.5 too, since a node that knows what it lacks does not campaign. `TestARolledBackNodeDoesNotElectOneThatWasCutOff` has one that does not know, and catches it.

## Stages

Everything is compiled first. Packages with no goroutine run under the race detector on one seed, and without their long tests.

| Layout | Result |
|---|---|
| 12 cores for real processes, and 20 for computing | Ten stages compiled and ran at once on the 12, beside other work. Eight failed, three of them partly because build files were deleted under them. |
| Computing in the idle class, and five cores apart for the audit and the twin | With about half of the VM's time stolen, seven stages of real processes failed, one for a real bug. Idle priority means nothing to a hypervisor. |
| **Turns:** stages that need idle cores, real processes, the same under the race detector, and then computing | Chosen. Few cores are busy in the first three turns, so it is slower on a quiet machine. |

Stages that run at once took the same ports, which failed two tests. Each run of `cmd/ebb`'s tests now claims its own blocks.

A freezer that stops and continues the whole process group stands in for stolen time. Its SIGCONT also woke the processes that four tests had paused, and its pauses left a core idle in a fifth. Those processes now have groups of their own, so the freezer does not reach them.

## Runs

These are on a 32-core VM, with tools installed.

| Command | Commit | Result |
|---|---|---|
| `.ci/run`, with other tests beside it, and under 3% stolen | a14384fe | 887 s. One test leaked a goroutine. `lab/sim` under the race detector is the longest stage, with 446 s and 77 CPU minutes. |
| `go test ./...` from a fresh clone, once built, on two cores with no root | 5e744186 | 141 s, and it passed |
| The first two turns, frozen half of the time | 18582627 | Four of 13 stages failed, for the ports and the signals above |
| `.ci/run` from a fresh clone, with about half of the time stolen | 523e6cd7 | It found [a bug of the twin's](bugs/bug-twins-copy-born-stopped.md). In `commands-race`, the governor rested one test's plans, which had slowed its raced baseline. The other 13 stages on real processes passed, and I stopped it before the last turn. |
| `commands-race` with four tests at once in place of eight, and nearly 60% stolen | d2bc9e70 | It passed in 265 s. One pass does not show that the cause is gone. |

## On 8 cores

CI's machine now has 8 cores. At 0445f555, 21 stages passed there and [one hung](bugs/bug-failed-flush-spins.md).
In a second run, builds beside it took the load to 87, and `conformance` and `recommender` failed: a call missed its deadline, a signal that waits for a plan's call was never sent, and some outcomes never arrived. The likely cause of the last is that a client, which is killed 200 ms after a record, had had no CPU to spool it.
No test changed. The two stages that compute most now take a turn of their own.

**Not shown:** three passes in a row under 15 minutes, a whole run while frozen half of the time, and any run of `bench/realtime`.
