# Unfinished orders hid a client that rejected every result

**Found by** a tester, which is a model, reading the code. A test of the dispatcher repeated it.

**How it showed.** A client rejected every whole result, but three of its four orders ended early. Its complaints reached the gate, which [another client was content with](bug-failing-plan-rests-gates.md).

**Cause.** An order counted as accepted from its first answer, though the client might never see enough to judge.

**Fix.** It counts once its last stage is answered, or its client says that it has finished.

**Test.** `TestOrdersThatAreNeverFinishedDoNotDiluteAClientsComplaints` in `internal/dispatch`.

**Cost.** A client that rejects early stages seems to reject more than it does. That silences it only about a gate with which another is content.
