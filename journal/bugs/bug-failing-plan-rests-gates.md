# One failing plan kept every gate of its pool resting

Also found as `failing-dark-plan-rests-gates`.

**Found by** two testers, which are models.

**How it showed.** A dark plan called a method that the replicas did not have yet. The live plan beside it fell to 2% of its enhanced replies, for as long as that lasted.

**Cause.** A complaint named no plan, and a gate kept one score for all.

**Fix.** A complaint names its plan, and the score is kept by plan. A plan over the limit is refused for 400 ms, and its work goes to other gates. The whole gate rests only if no other plan has done well on it in the last 10 s.
In both cases the live plan keeps all of its coverage. A complaint from an older client, or through an older relay, names no plan and counts as before.

One client with a bad release still rested a plan for its other clients. A dispatcher now drops the complaints of a client that rejects most answers while another takes that same gate's
(`TestOneClientsComplaintsRestNoGateWhileAnotherIsContent` in `internal/dispatch`). Its first five still count.
At first any content client of the cell would do, and a tester showed (`other-shard-silences-complaints`) that one of another shard then shielded broken gates (`TestAClientThatIsContentWithOtherGatesSilencesNoComplaint`).

**Left.** A plan that every gate refuses in this way mostly reads `late`, though the text of its failures is still reported.

Failed jobs also lowered the capacity that a gate reports for all plans. A gate is now judged by the plan that has finished most on it (`TestOnePlansFailuresLeaveAGatesCapacityToTheOthers` in `internal/control/meter`).

**Test.** `TestAFailingPlanRestsAloneWhileAnotherDoesWell` in `internal/host/sched`.

**Cost.** Two new fields in the protocol. `ebb lab sim gray-failures --pairs 1 --no-more-pairs` harvests 0.625 against 0.633, with 185 failed attempts against 145, since each plan finds a bad gate out by itself. Nothing else was tried.
