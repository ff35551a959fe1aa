# One version of a model in each reply

**Problem.** A tester, which is a model, rolled a pool from v1 to v2. Of 765 enhanced replies, 569 came from v1, and the ledger recorded all of them as v2. A split plan could also be scored by both models at once.

**Design.** Safety and harvest are separate mechanisms.

- Safety is end to end. A gate writes its version into each answer, with the versions behind any calls that it forwarded. The SDK, and each gate that forwards, fails the work if one pool has answered with two. No dispatcher has to be right, or new, for this to hold.
- Harvest is the dispatcher's job. Once an order has a job or an answer from a pool, its other steps go only to hosts of that version.

| Question | Options | Choice |
|---|---|---|
| Who reports the version? | The dispatcher, beside each reply. Or the gate, inside it. | The gate. The first draft had the dispatcher, which loses the version through a relay of 0.3 and knows nothing of forwarded calls. |
| What must agree? | Every host of a plan, or the hosts of each pool. | Each pool. A feature store and a ranker are released apart, and the first rule would never serve them together. |
| Which version gets the work? | Only the configured one. Or any. | Any. With the first, harvest falls to the share of hosts that have been replaced, and to nothing after a typing error. |
| When is it chosen? | At admission, by a draw. Or by the first job's host. | By the first job, which keeps late binding: a plan of one call is placed exactly as before. A split's first part takes only a version with the cores to finish all its parts in time. |
| How do forwarded calls agree? | Each chooses for itself. Or they share a seed. | A seed, with weighted rendezvous hashing. They are separate orders, perhaps at different dispatchers. Choosing alone, four parts agree one time in eight at the middle of a roll-out. |

The options were compared by these arguments, and only the chosen ones were built.

**Checks.** `TestAReplyComesFromOneVersionDuringARollOut` runs six shapes of plan through a real relay, over two hosts of v1 and one of v2, and demands 240 enhanced replies of 240.
Two cells that are 30% and 40% through a roll-out draw the same version for about 90% of seeds, which is the most that is possible.

**Limit.** A split over four one-core replicas that has time for only one round cannot be served while they are two and two.
