# `go test ./...` on two cores

It must end within 5 minutes. With a warm build cache and `-count=1`, on two cores of a busy 32-core VM:

| Build | Time |
|---|---|
| c5c036d | 397 s, and two tests failed for want of spare cores |
| Without the live audit, the interleaved pair and five long computations | 288 s |

Linking 71 test programs takes about 40 s of that.

Seven more long computations were then left out. `internal/base/slowtest` marks them all, and `.ci/run` runs each, plain and under `-race`, as it did. No test's limits, workload or seed changed.
