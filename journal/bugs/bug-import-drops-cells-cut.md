# An import drops the cuts that cells have made

**Found by:** A tester, which is a model, at 9ebd6644.

**How it showed:** Inside its rest the plan had 61 attempts a second, and 29 requests failed. Restarting a relay and all its front ends together did the same.

**Cause:** Only a cell's relay and clients hold its cuts. The leader hears of them, but only as shares, for status.

**Fix:** A cell's cut carries its state to the leader, which keeps it in the account of the plan's version. So it follows a failover, a move, an import and a rollback as costs do. The terms list these cuts. A client with no dispatcher's state obeys them all until its dispatcher has taken over, and passes them on. The dispatcher adopts those of its own cell.
A cut for harm to another service now keeps its victim through a move and an import.

**What failed:** At first a new client dropped the kept cuts at its dispatcher's first word. After a restart of everything, the plan then had 27 attempts in one second, and 7 requests failed. With that mended, two runs still had 15 and 19, with 5 failed in the second: a successor began with saved terms that were older than the cut.

**Tests:** `TestTheLeaderKeepsTheCutsThatCellsHaveMade`, `TestANewDispatcherWithNewClientsGetsItsCutsFromTheLeader`, `TestANewClientObeysTheKeptCutsUntilItsDispatcherHasTakenOver` and `TestACutForAnotherServiceIsKeptWithItsVictim`.

**Cost:** A new cell obeys other cells' cuts for up to 3 s. A service keeps its deepest 64, by the cell's name, so a formed cell that gets another number starts without.
