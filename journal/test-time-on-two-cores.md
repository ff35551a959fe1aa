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

## Version 0.4, first attempt: a cold run still misses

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

## Version 0.4, second attempt: just under 5 minutes

Each row is one run of `GOFLAGS=-buildvcs=false GOCACHE=$(mktemp -d) taskset -c A,B go test ./...`, as root, with modules at hand. These are all the runs. None was on a quiet machine, and other work also used the two cores.

| Build | The VM's load at the start and the end | Wall time | CPU time | Sum of the packages' test times |
|---|---|---|---|---|
| 8cab29d, with each step timed | 59, about 30 | 425 s, and one test failed | 787 s | 289 s |
| Less to compile, and about 80 more tests behind `slowtest.Sweep` | 28, 31 | 291 s | 540 s | 167 s |
| Nearly the same, with each step timed | 34, 120 | 316 s | 554 s | 181 s |
| With the proxy's tests overlapped | 22, 131 | 318 s | 562 s | 174 s |
| The same | 114, 61 | 308 s | 559 s | 166 s |
| 8fbb6b6, with 20 more behind `Sweep`, and newer tests of other work | 117, 84 | 307 s | 558 s | 175 s |
| The same | 61, 32 | 292 s | 531 s | 158 s |
| 4cac012, with 4 more behind `Sweep` | 77, 17 | 284 s | 522 s | 160 s |
| The same | 30, 43 | 299 s | 547 s | 179 s |

**There is little to spare, and a busy machine can still miss.** The build takes about 400 CPU seconds. A new test that takes over a second belongs behind `Sweep`.

### Why small packages were slow to compile

`go tool nm` on the compiled packages, with their tests, showed 35.2 MB of code, of which only 13.6 MB was each package's own plain functions.
Go compiles every method of an instantiated generic type again in each package that can reach the type, even through private fields. It compiles a generic function only where that is called.

| Cause | Code before | Change |
|---|---|---|
| The meter's `table`, in 39 packages | 3.1 MB, and most of 0.7 MB of `slices.Delete` | Functions in place of methods |
| `raw.Table`, in 5 | 1.5 MB | The same |
| `stripe.Set`, in 37 | 0.7 MB | The same |
| The chooser's `index`, in 41 | 0.4 MB | The same |
| An `atomic.Pointer` to a struct that embedded `*pebble.DB`, which needs a wrapper for each of Pebble's methods | 0.4 MB | A named field |
| Such wrappers for the clients of go-redis 9.24.1, in `ebbredis` | 1.9 MB | go-redis 9.17.3 |

That left 26.5 MB. Compiling Ebb's packages went from 184 to 154 CPU seconds; the rows were not timed apart. `BenchmarkDo`, `Decide`, `Baseline` and `Observe` showed no change beyond noise, in three alternate runs.

### The other changes

| Change | Gain | Its price |
|---|---|---|
| Require go-redis 9.17.3 | 23 CPU seconds on the library alone | CI compiles two versions, since it also tests the adapter with `bench`'s 9.24.1 |
| The status page's browser test has the tag `browser`, which CI sets | About 7 CPU seconds of compiling, and 4 s of running | The plain command tests the page's handler and not its script |
| `slowtest.Overlap` for the proxy | 2.5 s | None seen in ten runs |
| 104 tests, and one case of another, behind `Sweep` | About 120 s of test time | The plain command has fewer fault and statistical tests. CI runs them all, with the same limits, workloads and seeds |

### What did not help, or was rejected

- go-redis 9.16.0 passes, but compiles no faster. Nor does 9.14.1, which also lacks options that the tests use.
- `GOGC=1000` saved nothing in `policy` and `lab/check`, and under 5 CPU seconds in `leader` and `services` together.
- gonum costs only 7 s, and the product uses it.
- Pebble's C zstd is the largest cost left: 38 s to compile, and 12 test programs need the external linker for it. A `replace` line would break `go install ...@main`, and a `go.work` file would make a checkout build another program than that command does.

### The test that failed

`TestAClientWithNoDispatcherIsExplained` found that `ebb status` was silent while `ebb explain` blamed the dispatcher. The note needed 1% of all requests, and a plan that cannot run may stay under that. It now needs 1% of the requests that chose a plan. The test is unchanged.

## Version 0.4, third attempt: over 5 minutes again

With more code and tests, a cold run took 333 s on a quiet machine. These are all the later runs, one each, on a busy machine. All passed.

| Build | The VM's load at the start and the end | Wall time | CPU time | Sum of the packages' test times |
|---|---|---|---|---|
| 491f93e, with each step timed | 17, 29 | 344 s | 636 s | 191 s |
| 4ca1fa0, with 15 more tests behind `Sweep`, and one seed for the leader's tests and the tallies' | 106, 31 | 330 s | 615 s | 161 s |
| The same without Pebble's C zstd, as an experiment | 30, 28 | 322 s | 590 s | 172 s |

| Step, at 491f93e | CPU time |
|---|---|
| Running the tests | 154 s |
| Compiling Ebb's packages, and again with their tests | 54 s and 95 s |
| Compiling libraries, of which go-redis is 20 s, Pebble 17 s and parquet-go 15 s | 112 s |
| Linking 88 programs | 77 s |
| Compiling the standard library | 44 s |
| Vet | 42 s |
| The rest, which includes the C compiler and the `go` command | 58 s |

**Building takes about 480 CPU seconds, or 240 s on two cores before any test runs.** No cheap cause was left:

- A `replace` line put about 35 lines of Go in place of the C zstd, which Ebb's tables never use. I expected to save 50 CPU seconds, and one noisy pair showed 25. It was rejected, because `go install ...@main` refuses a module with that line.
- gRPC is linked into 67 of the 88 programs. Its stubs share a public package with the messages.
- Generic code is 10.8 of 26.7 MB, but no one type or function has over 0.7 MB. Pebble's trees and maps together put about 2 MB into 18 packages.
- Only four packages are compiled again for another's tests, which costs 1 s.
- Profiles of six slow test programs were flat. In `cmd/ebb`, writing each ledger's 64 MiB of ballast took a sixth of the test process's CPU.

Each test of the 23 slowest packages was then timed alone. Of those over 0.3 CPU seconds or 1.6 s, 121 went behind `Sweep`, and about 40 that cover a main feature stayed.

| Build | Machine | Wall time | CPU time |
|---|---|---|---|
| Before that | Busy | 363 s | 673 s |
| After it | Busy | 330 s, with a test that failed after 60 s | 613 s |
| 5989a4b, with that test mended | A load of 6, with some time stolen | **308 s** | 588 s |

The packages' test times now sum to 90 s. It still misses, and what is left is the build.
