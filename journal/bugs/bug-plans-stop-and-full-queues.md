# A plan's stop missed its handlers, and a full queue closed its connection

**`ebb stop --plan --wait`** waited only for old leases, since gates never heard of the stop. A gate's lease now names the stopped plans. It refuses their jobs, and its claims name those that still run.
The test is `TestAPlansStopAwaitsAHandlerThatIgnoresItsCancellation`.

**Over 64 MiB for one connection** closed it, with all its plans. A client, relay or gate now gives up the one payload that would not fit, and 2 MiB stay free for frames with none.
`TestRepliesThatFindNoRoomCostTheirPlansAndNotTheConnection` covers the relay. A relay that holds 256 MiB for all its peers still hangs up on those that are behind.

**A forward by another service's client** was listed as drawing nothing from a cap. That was wrong: the call is refused, and its error now says why. The test is `TestAClientOfAnotherServiceForwardsNothingPastACap`.
