# TestMassReclaim's check on returning replicas was lowered with no reason given

**Who found it.** A reviewer, which is a model, reading the history for weakened tests.

**How it showed.** 2145e9a asked that replicas carry 0.85 of what they are booked for in their second second back. A minute later, ea7f99c asked for 0.8 of their earlier use.

**Cause.** The first check was wrong. It reads 0.73 at 2145e9a itself, so it never passed, and the same ratio is 0.79 to 0.84 *before* any replica is lost (three seeds).
Prices split a stage with two pools between them. The test's world has no queues, and runs all of it on the cheaper pool, so `web` stands at about 1.2 of its booking and `spot` at 0.8.
A dispatcher rescues on replicas the steps that `web` cannot run in time (`rescueAt` in `internal/dispatch/part.go`).

**Fix.** The check is back with its limits of 0.85 to 1.15 of booked capacity, and counts for `spot` what `web` is asked for beyond its own booking. It reads 0.94. The check of ea7f99c stays beside it. No product code changed, so there is no cost.

**Test.** `go test ./internal/control/policy -run 'TestMassReclaim$' -v`. If returning replicas are ramped like reserved cores (drop `ramped = 1` from `Brain.supply`), it reads 0.48 and fails.

[A review](../changed-tests-reviewed.md) agreed that the first check was wrong, and found that this one adds no strictness to that of ea7f99c.

**Wrong guess.** That replicas came back too slowly. They are at their earlier level after one second.
