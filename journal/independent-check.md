# An independent check of the promises

The lab's checker trusts the lab's own timeline of faults, and its power loss is a file-system layer of our own. A mistake shared by the lab and the product
would pass. So `lab/audit` was written apart from both, from the docs and the public API, and run on separate machines with real power loss.

## Method

| Question | Options | Choice |
|---|---|---|
| When was a process cut off? | Take the fault schedule's times; ask Ebb; observe it | UDP beacons echo along the lease's path, and pass on the last moment that a controller heard a majority. It needs no schedule, so any fault tool will do, and overlapping faults need no rules. |
| Which request is this ledger row? | Decode tokens; mark the outcome | The request's id is in the outcome's low bits, so the checker reads only `ebb ledger export`. |
| Who keeps replies pure? | A careful plan; a careless one | The plan ignores its calls' errors, and 0.7% of parts fail, panic or never end. Only the SDK is left. |
| Does a retry count once? | | `Record` gets 2 s and is retried. A tenth of callers give up, and a tenth follow the acknowledgement with another outcome. |
| Is the cap enforced, or only priced? | | Load triples for 3 s in every 20. |

A promise that the history never put to the test fails the check.

## On separate machines

Commit 26dd169, on 11 VMs of 1 or 2 cores: three with a controller and a ledger node, two relays, three gates, two clients and an operator.
The load was 600 requests/s between bursts, for 15 minutes. There was one run, with 27 rounds:

| Rounds | Fault |
|---|---|
| 3, 2, 1 | Power loss of each server in turn (which took each group's leader); of all three, once with slow disks; of both relays |
| 3, 1 | Each server cut off from everything; the relays left with a minority |
| 3, 2 | One-way cuts: each server from the others; servers from relays, and relays from clients and replicas |
| 3, 1, 1 | A pause of each server; of all three; of both replicas |
| 3 | Power loss and an empty disk, for each server in turn |
| 1 | C loses power, A and B acknowledge for 6 s and lose power, and C starts with a rolled-back B, 7 s before A |
| 3 | Each server replaced by a new machine |

| Promise | `audit check` found no breach in |
|---|---|
| No failures | 702,664 requests. The longest hold of a finished baseline was 209 ms, against a deadline of 100 ms and a grace of 250. The cause of that hold was not traced. |
| Purity | 327,412 enhanced replies, and 217,159 dropped attempts |
| Decay | 26 cases of a busy process cut off for over 5 s. Work ended within 4.18 s at gates and 4.20 s at clients. |
| The cap | 60,160 parts. At worst they were 1.00 s of the cap ahead, which is the bound itself. The busiest second drew 199%, and the busiest ten 110%. |
| Stop | 33 confirmed stops, 26 of them with work under way |
| Durability | 586,133 acknowledged outcomes, each once on all three nodes. 45,097 of 689,658 calls ended unacknowledged. |
| Fresh reads | 846 reads of single nodes, compared by their number of outcomes |
| One leader | 16 terms of the controller and 13 of the ledger |

## A second run

Commit 036c242, in the same roles, on 11 VMs of 8 cores. There was one run, of 6 minutes and 25 rounds: those above, with one server replaced and not three.
Where several machines lost power, they did so about 0.4 s apart.

| Promise | `audit check` found no breach in |
|---|---|
| No failures | 295,478 requests. The longest hold of a finished baseline was 37 ms. |
| Purity | 185,654 enhanced replies, and 7,085 dropped attempts |
| Decay | 24 cases. Work ended within 4.32 s at gates and 4.41 s at clients. |
| The cap | 19,629 parts, at worst 1.00 s of the cap ahead. The busiest second drew 199%, and the busiest ten 106%. |
| Stop | 11 confirmed stops, 7 of them with work under way |
| Durability | 216,015 acknowledged outcomes, each once on all three nodes. 68,949 of 305,789 calls ended unacknowledged. |
| Fresh reads | 359 reads of single nodes |
| One leader | 14 terms of the controller and 13 of the ledger |
| Recovery | Both clients had enhanced replies in their last 10 s |

The faults came closer together than in the first run, and the load began some seconds before the groups were created. A larger share of `Record` calls failed: 23%, against 7%.
The hold of 209 ms did not recur, but these machines had more cores, so that does not explain it.
The same build passed 1,000 simulated schedules, under the rules of that time, which [were too loose](reviewing-the-lab.md).

## Not yet run: the paced outbox

Commit 47d6530 **has not been checked on separate machines**, since none could be started. The Raft package, the ledger, leases and the SDK's outbox
have changed since the second run, so the results above are no evidence for it.

Its `internal/peer/outbox.go` and `pace.go` were read, and not run. No way was found to acknowledge a record falsely, to lose an acknowledged one, or to hold a call for ever.
But the pace can fail calls while the ledger is well:

| Finding | Cause |
|---|---|
| A busy recorder that calls `Record` before it has connected is held to 400 records/s, doubling every 30 s. | The first send after connecting counts as a resend, and there is no usual rate yet. |
| So, nearly, is one that must resend just after a long paced spell. | Paced records do not count towards the usual rate, which fades over 10 s. |
| While calls with one deadline come faster than the pace, almost none is acknowledged. | The oldest call leaves first, just before its deadline, so the answer comes too late. |
| Callers that wait under 3 s and then retry are not paced by a ledger outage. | A relay reports a missing leader only after 3 s, and a new call is no resend. `audit client` waits 2 s, so a ledger outage alone would not test the pace. |

A model of the queue alone, with no usual rate and answers after 25 ms, gives the size of the first and third:

| Records/s | With a deadline of 2 s | With one of 60 s |
|---|---|---|
| 2,000 | Nothing is acknowledged for 67 s | 54,000 calls find the backlog full, until 70 s |
| 5,000 | Nothing is acknowledged for 107 s | 331,000 calls find the backlog full, until 109 s |

## Can it fail?

| Broken on purpose | Result |
|---|---|
| 33 doctored histories, four of them just inside a promise | Each gets its expected verdict, from one check only (`go test ./lab/audit -run Doctored`). |
| No sync of the Raft log; all three machines lose power | Durability is broken, with 25,416 breaches among 20,498 outcomes on three nodes. The same build passes when it is only killed, so the power loss is real. |
| Leases of 6.5 s, on loopback | Decay is broken, at 5.81 s. |
| Buckets that never empty, on loopback | **Not caught.** In that short test, prices alone kept demand under the cap. The long run above did reach the bound. |

## Three changes to the lab's fault tests

| Change | Judgement |
|---|---|
| A healed cut no longer joins a controller outage that began during it | Looser than before, and as strict as the promise: each fault keeps its own 5 s. The beacons' rule is the same. |
| Nor does a healed one-way cut that only delayed answers | The same. The leases were asked for in time, and were not stretched. |
| The simulator resends a killed client's requests, in both arms | **Not as strict.** The control now has no failures, so a single one counts. But the test can no longer see the 1 to 3 held replies that had died with a client, in 5 of 96 schedules. No design that holds replies avoids that loss, so the promise was narrowed, in [guarantees](../docs/guarantees.md). The rig does not resend. |

A [later review](reviewing-the-lab.md) found the second too loose as well, tightened the rule, and removed the resending.

## Not covered

Latency, TLS, groups of five, the proxy, sharded pools, clock steps and the death of a client are left to the lab and the packages' own tests.
