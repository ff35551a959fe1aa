# Past 128 segments, a withdrawal could be lost

**Found by** a tester, which is a model.

**How it showed.** A harmful plan came back in a segment that the configuration does not list.

**Cause.** Two. Segments past the limit are measured and withdrawn together, under the name "". One that later found room got terms of its own, with no withdrawal.
And the terms have room for 256 segments that are there only for a withdrawal. Any further one fell under the terms of "".

**Fix.** Once the table has been full, a segment that gets terms of its own takes over the withdrawals of "", and its own evidence can end them.
While a withdrawal has no room in the terms, the plan is kept from "" too.

A successor at first forgot that the table had been full, so the plan came back after a failover. That is saved now (`TestASuccessorKnowsThatSegmentsWereWithdrawnTogether`).

**Test.** `TestAWithdrawalFollowsASegmentThatGetsTermsOfItsOwn` and `TestWithdrawalsBindInMoreSegmentsThanTheTermsHaveRoomFor` in `internal/control/policy`.

**Cost.** A plan that is withdrawn from over 256 idle segments is also kept from requests with no segment. Nothing else was tried.
