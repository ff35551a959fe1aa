# `go test ./...` on two cores

It must end within 5 minutes. With a warm build cache and `-count=1`, on two cores of a busy 32-core VM:

| Build | Time |
|---|---|
| c5c036d | 397 s, and two tests failed for want of spare cores |
| Without the live audit, the interleaved pair and five long computations | 288 s |

Linking 71 test programs takes about 40 s of that.

Seven more long computations were then left out. `internal/base/slowtest` marks them all, and `.ci/run` runs each, plain and under `-race`, as it did. No test's limits, workload or seed changed.

As a user other than root, with `promtool` and Chromium installed:

| Build | Warm build cache | Cold, with modules at hand |
|---|---|---|
| 98bb23d | 238 s | 432 s |
| 7b8b501, without the real pair and four more of the lab's computations | 215 s | Not run |

**A cold run misses the 5 minutes**, since compiling adds over 3.

At 98bb23d, `TestAPatientConnectionEndsWhenItsPeersHostFallsSilent` failed for that user: the kernel refused its socket filter. It now skips then, and is unchanged for root.

## Version 0.4: a cold run still misses

Each row is one run of `GOCACHE=$(mktemp -d) taskset -c A,B go test ./...`, as root, with modules at hand. The 32-core VM had a load of 30 to 110.
In the last three runs, about 10% of the two cores' time went to work that was not counted to the command, and the cost of the same tests varied by 15% or more from run to run. So the rows compare only roughly, except for the last two, which ran at the same time. No run was on a quiet machine.

| Build | Wall time | CPU time | Sum of the packages' test times |
|---|---|---|---|
| e1a57af, with each step timed through `-toolexec` and `-exec` | 419 s | 704 s | 361 s |
| With the two changes below | 343 s | 596 s | 211 s |
| e38ba7a, which has both, a few commits later | 404 s, and one test failed | 691 s | 241 s |
| e38ba7a without `ebbredis`, as an experiment | 374 s | 630 s | 241 s |

### Where the time goes

| Step, at e1a57af | CPU time |
|---|---|
| Running the tests | 239 s |
| Compiling Ebb's packages, and again with their tests | 59 s and 87 s |
| Linking 82 programs | 53 s |
| Compiling the standard library | 41 s |
| Compiling go-redis | 41 s |
| Compiling the C code of zstd, which Pebble imports when cgo is on (timed apart) | 38 s |
| Compiling Pebble and parquet-go | 19 s and 16 s |
| Compiling the other libraries | 53 s |
| Vet | 36 s |

Building takes about 445 of the 600 CPU seconds that two cores have in 5 minutes. Also, `go test` runs only two steps at once there, so a test that sleeps leaves a core idle.

### What changed

No test's limits, workload or seed changed, and `.ci/run` runs every test as it did.

- Seven packages whose tests mostly wait call `slowtest.Overlap`, and run eight tests at once.
- 23 long tests, and some cases of three more, are behind `slowtest.Sweep`.

The two were not timed apart. Together they took `cmd/ebb` from 76 to 21 s, `internal/quorum` from 51 to 16 s, and the root package from 42 to 13 s. `internal/ops/server` got only the first, and went from 21 to 7 s.
Leaving four tests out of `internal/control/policy` gained nothing that showed: its 27 CPU seconds are spread over some 150 tests, none over 1.2 s.

### What is left

These change the product's dependencies or packaging, and were not done.

| Option | CPU time saved | Its price |
|---|---|---|
| Make `ebbredis` a module of its own | 61 s | Users require a second module, and the plain command does not test it |
| Require go-redis 9.17.2 | About 22 s | Ebb was not built or tested with that version |
| Build with Pebble's tag `pebblegozstd` | Up to 38 s | A module cannot set a tag, so the command changes |

### The test that failed

`TestAnUploadOutlastsItsAnswerForAsLongAsTheBackendReads` found a race in the front: `finishEarly` could write an answer's last chunk before `settle` had written its head.
With a sleep of 5 ms put into `settle`, 298 runs of 300 failed. With `finishEarly` also taking the outbox's lock, none did.
