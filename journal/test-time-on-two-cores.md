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
