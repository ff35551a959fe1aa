# The two cuts for stolen time multiplied (K39)

**Found by** a reviewer, which is a model.

**How it showed.** Where every machine lost over 4% of its time, the fleet was cut to an eighth and each gate to an eighth of that. Either cut is meant to be enough by itself.

**Cause.** A gate multiplied its grant by all of its own limits. The others answer for harm that the leader does not see, but this one rests on the very readings that the leader has.

**Fix.** A gate goes by the lower of its grant and its limit for stolen time. The capacity that it reports falls by no more than that takes.

**Test.** `TestTheFleetsCutAndAStarvedMachinesOwnDoNotMultiply` in `internal/host/sched`.

**Cost.** A starved fleet does up to eight times as much extra work as before. By the model in `stolen_test.go`, an eighth adds under 2% to a loss of 16%. It was not run on a starved VM. Nothing else was tried.
