# Status and explain stated things that were false

**Found by** testers, which are models.

| What was shown | Cause | Fix | Test |
|---|---|---|---|
| A cap's refusals were `late`, and `explain` blamed the cutoff. | An order counted as begun once a job was sent, so a gate's refusal dropped it. | The reason `capped`, at admission, and when the refusing gate's slice was short. | `TestARefusalIsCappedOnlyIfTheGatesSliceWasShort` |
| 30% waste in bursts, with none. | Waste was the gates' CPU less the clients' deliveries, and clients report up to a second later. | Waste is at most the unfinished work plus that of requests that were not served. | `TestBurstsShowOnlyTheWasteThatThereIs` |
| A plan that calls a stage several times wasted all calls but one. | Deliveries were sizes times the cost of one call. | The same bound, for totals too. | `TestCallingAStageSeveralTimesIsNoWaste` |
| The rows of `explain` added up to 80%. | They mixed counts with forecasts, and left out requests that were past their cutoff. | Counts stand, forecasts are scaled, and the rest has a row. | `TestExplainAccountsForEveryRequest` |
| Eight slots on one core cost as eight cores. | Slot-hours were priced as core-hours. | Gates report which part of their time has no core of its own. | `TestSlotsThatShareACoreCostOneCore` |

`explain` also blamed callers when `ebb front` rationed its own plans. The front no longer rations them.

One case remains. If a gate's cap refuses a sharded plan that has a second choice, and that choice is not served either, the request still ends as `late`.
