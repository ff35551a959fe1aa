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

## A third run, on loopback

Commit 7250504 **has not been checked on separate machines**, since none could be started. The Raft package, the ledger, leases and the SDK's outbox
have changed since the second run. Loopback gives **no power loss and no partition**: a killed process keeps its unsynced writes, and a pause cuts all of a process's links both ways.
So this run is no evidence that writes are synced, or about one-way cuts.

There was one run, of 3.5 minutes, on a 32-core VM that other tests kept busy. It had three controllers, three ledger nodes, two relays, four gates, two clients and an operator, each a process.
The load was 800 requests/s between bursts. Each of 25 rounds began once `ebb members` showed both groups whole:

| Rounds | Fault |
|---|---|
| 2, 1, 1, 1 | A kill of each group's leader; of both controller followers; of all six servers; of both relays |
| 1, 1, 1, 1 | A pause of both leaders; of all controllers; of both relays; of a client |
| 3 | A hung relay, a killed relay and the loss of the controller's leader, within 0.8 s, with 63 to 80% of the cap drawn just before |
| 4 | C is killed or paused, A and B acknowledge for 3 s and are killed, and C returns with B, 3.5 s before A. B's disk was old three times and empty once. Nothing was acknowledged before A returned. |
| 3 | Each server's disks emptied in turn, all within 2 s |
| 1, 1 | Both leaders rolled back by 3 s; both emptied, and killed again 0.5 s after their start |
| 1, 1 | All ledger nodes killed for 22 s; both ledger followers paused for 6 s while a relay is killed |
| 1, 1 | Two gates killed and a third paused; a gate that draws on the cap paused through a failover |

| Promise | `audit check` found no breach in |
|---|---|
| No failures | 220,257 requests. The longest hold of a finished baseline was 95 ms, leaving out the client's pause. |
| Purity | 123,763 enhanced replies, and 10,362 dropped attempts |
| Decay | 32 cases. Work ended within 4.34 s at gates and at clients. |
| The cap | 9,401 parts, at worst 0.99 s of the cap ahead. The busiest second drew 198%, and the busiest ten 90%. |
| Stop | 7 confirmed stops, 3 of them with work under way |
| Durability | 163,352 acknowledged outcomes, each once on all three nodes. 114,674 of 293,806 calls ended unacknowledged. |
| Fresh reads | 179 reads of single nodes |
| One leader | 15 terms of the controller and 14 of the ledger |
| Recovery | Both clients had enhanced replies in their last 10 s |

Calls of `Record` failed only while the ledger, the relays or the client itself were away, or within a second of their return. Two things were unexpected:

- After the outage of 22 s, **15,739 calls were acknowledged within 60 ms**, which is the burst that the pace is meant to prevent. Its effect on latency was not measured.
- After one of the three relay rounds, the draw on the cap fell from 88% to about 15% for 3 s. The cause was not traced.

## A fourth run, on loopback

Commit 0d7625a, with the same processes and load, and the same limits: **no separate machines, no power loss and no partition**.
There was one run, of 3.7 minutes and 26 rounds, in a new order and with new timings. It had most of the third run's faults, and these:

| Rounds | Fault |
|---|---|
| 5 | The case of A, B and C, with C paused three times and killed twice. B's disk was old four times and empty once. Nothing was acknowledged in the 4 s before A returned. |
| 1 | All ledger nodes killed for 24 s, and each relay killed and restarted meanwhile |
| 1 | All ledger nodes paused for 8 s, and each relay killed about a second after they resumed |
| 2, 1 | Each group's leader killed three times running; all servers and relays killed together |
| 1 | A follower of each group emptied, and the leaders killed 0.25 s after its start |

| Promise | `audit check` found no breach in |
|---|---|
| No failures | 228,023 requests. The longest hold of a finished baseline was 43 ms, leaving out a client's pause. |
| Purity | 149,646 enhanced replies, and 12,510 dropped attempts |
| Decay | 25 cases. Work ended within 4.09 s at gates and 4.08 s at clients. |
| The cap | 11,620 parts, at worst 0.99 s of the cap ahead. The busiest second drew 198%, and the busiest ten 108%. |
| Stop | 5 confirmed stops, 3 of them with work under way |
| Durability | 189,304 acknowledged outcomes, each once on all three nodes. 152,770 of 359,959 calls ended unacknowledged. |
| Fresh reads | 177 reads of single nodes |
| One leader | 18 terms of the controller and 15 of the ledger |
| Recovery | Both clients had enhanced replies in their last 10 s |

After the outage of 24 s, at most 1,853 calls were acknowledged within 60 ms, against 15,739 in the third run. Latency was not measured. Two things were unexpected:

- When both relays returned, with the ledger healthy, calls went on timing out for up to 0.8 s after their client's first acknowledgement: 600 in one round and 508 in another. That fits the first open defect below.
- For 11 s the draw on the cap stayed under 5%, while `heavy` was served as usual. It followed a failover, the end of a stop and a client's pause. The cause was not traced.

## The paced outbox

At 7250504 the SDK paced the sending of records. At 0d7625a it paces the waking of their callers (`internal/control/peer/outbox.go` and `pace.go`).
Both were read, and run on virtual time against a mock relay, for 30 s a case. No way was found to acknowledge a record falsely, to lose an acknowledged one, or to hold a call for ever.
With answers randomly lost, late or refused, and the connection dropped, all 150,000 calls of the new design were acknowledged, half of them under the race detector.

| Earlier defect | Case | 7250504 | 0d7625a |
|---|---|---|---|
| The pace failed calls behind a slow ledger. **Fixed.** | Answers after 1.2 s, 600 records/s, deadlines of 2 s | 10,972 of 18,000 time out | None fails, from 400 to 1,500 records/s |
| | The same, 10,000 records/s, deadlines of 60 s | 69,694 of 300,000 find the backlog full | None fails |
| A backlog's callers woke together. **Fixed, but for the last case below.** | An outage of 20 s, 500 records/s, deadlines of 2 to 60 s | 6,742 to 9,559 in 20 ms | 160 to 297 |
| A recorder that connected late was held back. **Fixed.** | A connection after 1.2 s, 20,000 records/s | The backlog is full until 11.5 s | Until 1.3 s |

Three defects are open at 0d7625a. None breaks durability.

| Open defect | Case | 7250504 | 0d7625a |
|---|---|---|---|
| **A resend waits its turn whatever its deadline**, since news of a reconnection joins the same line as answers. So a call can time out unsent while the ledger is healthy. | No relay for 6 s, 1,000 records/s, deadlines of 2 s, callers that retry | None fails with 0.2 s or more left at the return | 845 do, within 0.9 s of it. 800 were never sent. |
| | One change of relay, answers after 1.2 s, 1,000 records/s, deadlines of 3 s | None fails | 707 time out, within 3 s |
| **A call that ends in line does not report the relay's error**, such as a full ledger. It says that the ledger has not answered. | Every record gets an error at once, 2,000 records/s, deadlines of 1 s | All name the error | 27,642 of 60,000 do not. With deadlines of 2 s, all do. |
| Callers that wait under 1 s and then retry never start the pace. | The outage of 20 s, with deadlines of 0.5 s | 9,810 wake in 20 ms | The same |

The redesign removed `TestARecordThatCannotWaitItsTurnLeavesAtOnce`, whose rule the first of these breaks. Its replacement has no connection, so it sends nothing. No other test's limits changed.

The code's author fixed the first two in c21ee7d, with a test, and ran this check's probes and its fault schedule again, unchanged. No call timed out while the ledger was well, none lost the relay's error,
and `audit check` found no breach in 226,422 requests and 187,271 acknowledged outcomes. Nobody else has read that fix. The third defect remains.

## A fifth run, on loopback

Commit 6b501ad, again with **no separate machines, no power loss and no partition**. There was one run and no false start: 3.5 minutes and 26 rounds, shuffled by seed 8675413, on 14 cores of a shared VM.
It had three controllers, three ledger nodes, two relays, five gates and five clients, at 830 requests/s between bursts. The checker was unchanged. A copy of the client and the worker added these:

- Two clients give `Record` 60 s, so that their calls live through a change of relay. One posts its outcomes over HTTP.
- Three gates have four cores, and a baseline that computes and calls `Yield`. A read-only hook in the gate sampled its naps.

| Rounds | Fault |
|---|---|
| 4, 2, 1 | A kill of each leader, of both relays, and of all servers and relays; a pause of both leaders, and of a client; one relay paused and the other killed |
| 3, 2 | The case of A, B and C in the ledger, and in the controller during a stop. B's disk was old three times and empty twice. |
| 2, 1, 1, 1 | Each disk of a group emptied in turn; both leaders rolled back; a follower of each group emptied and the leaders killed; the controller's leader emptied during a stop |
| 3 | Gates killed, or paused through a failover or a stop |
| 2 | A relay with four clients grants leases but has no ledger: a wrong address, or a paused forwarder and a kill of the controller's leader |
| 2 | All ledger nodes killed for 27 s, and one disk emptied; all paused for 22 s, with all controllers killed for 6 s of it |
| 2 | Each four-core gate confined to one core, through a stop and through a pause of all controllers |

| Promise | `audit check` found no breach in |
|---|---|
| No failures | 231,839 requests. The longest hold of a finished baseline was 39 ms, leaving out a client's pause. |
| Purity | 164,020 enhanced replies, and 19,717 dropped attempts |
| Decay | 31 cases. Work ended within 4.02 s at gates and at clients. |
| The cap | 14,954 parts, at worst 0.98 s of the cap ahead. The busiest second drew 197%, and the busiest ten 106%. |
| Stop | 5 confirmed stops, 2 of them with work under way. The slowest took 4.39 s, with two gates paused. |
| Durability | 197,092 acknowledged outcomes, 6,913 of them over HTTP, each once on all three nodes. 170,760 of 387,366 calls ended unacknowledged, but none of the 106,637 that had 60 s. |
| Fresh reads | 124 reads of single nodes |
| One leader | 13 terms of the controller and 11 of the ledger |
| Recovery | All five clients had enhanced replies in their last 10 s |

| Also checked | Result |
|---|---|
| A relay with no ledger is left | In 8 cases of 8, after 8.2 to 14.0 s with no acknowledgement |
| A whole-ledger outage | Each SDK client moved once in the first and twice in the second. Nothing was acknowledged meanwhile, and each client had an acknowledgement within 0.71 s of the ledger's return. |
| The ledger acknowledges nothing without A | In one round 411 calls returned nil up to 0.32 s after A and B were killed. All were made before the kill and were kept, which fits the pace. |
| `Yield` on several cores | No error in 4.9 million calls from baseline, of which 102 took over 2 ms. Those gates ran 95,876 parts, and napped at least 13,846 times. |
| `ebb value`, with true uplifts of 1 and 2 | Intervals of 0.96 to 1.02, and 1.92 to 2.12 |

Reading the changes since dd64540 and measuring them found three defects. None breaks a promise above.

| Open defect | Evidence |
|---|---|
| **The faster pace after a long outage needs a call that lasts over 100 s.** `pace.waited` takes the longest call for the outage's length, so callers that time out and retry keep the old pace. [Measuring value](../docs/value.md) says 25 s. | On virtual time, with 128 callers, ten minutes of 30, 80 and 200 records/s clear in 32, 58 and 65 s if calls last 2, 30 or 60 s. They clear in 20 s if a call lasts the whole outage. |
| **A client goes back to a first relay that still has no ledger**, every one to two minutes, and its records stop again. | A second cluster had such a relay throughout. The one client of eight that began there went back twice, for 12.6 and 9.5 s with no acknowledgement. 1,662 of its 7,776 calls failed, and none of the others'. All 44,325 acknowledged outcomes were kept once. |
| [The protocol](../docs/protocol.md#when-a-relay-fails) gives 5 to 10 s for leaving such a relay. That runs from the first error, which takes 3 s, and the move waits for a further error. | The 8.2 to 14.0 s above |

This run did not cover latency, a full ledger, or the faster pace on real processes. Baseline's polling on one core, which 6b501ad changes, was only read.

## A sixth run, on loopback

Commit 1813dad, again with **no separate machines, no power loss and no partition**. There was one run, after a 20 s trial of the driver: 7.6 minutes and 39 rounds, shuffled by seed 60931877, on a 32-core VM.
It had three controllers, three ledger nodes, two relays, five gates and four clients, at 980 requests/s between bursts. The checker was unchanged. Two clients were altered copies:
one gives `Record` 90 s and has tokens of 378 characters, and one records through a pool of 128 callers that wait 2 s and retry.

| Rounds | Fault |
|---|---|
| 8 | A kill of each leader three times running, of one or both followers of each group, of all controllers, of both relays, and of all servers, relays and gates; SIGTERM to both leaders |
| 6 | A pause of both leaders, of all followers, of all controllers, of both relays, and of two clients; one relay paused and the other killed |
| 4 | Gates killed, ended or paused, once through a failover |
| 5, 2 | The case of A, B and C in the ledger, and in the controller during a stop. B's disk was old four times and empty three times. |
| 2, 2, 1 | Each disk of a group emptied in turn; both leaders rolled back, by seconds and to the run's start; an emptied ledger node killed as it rejoined, and then its leader |
| 1, 2 | All ledger nodes killed for 26 s, and one rolled back; all paused for about 25 s, and the relays killed with 16,384 calls pending on one client |
| 3 | A stop with two gates paused; through a kill of all controllers and relays; through a new configuration and a restart of all gates |
| 3 | 14 random kills, pauses and starts, overlapping |

| Promise | `audit check` found no breach in |
|---|---|
| No failures | 592,992 requests. The longest hold of a finished baseline was 37 ms, leaving out the clients' pause. |
| Purity | 453,237 enhanced replies, and 14,343 dropped attempts |
| Decay | 79 cases. Work ended within 4.27 s at gates and at clients. |
| The cap | 30,483 parts, at worst 0.98 s of the cap ahead. The busiest second drew 196%, and the busiest ten 107%. |
| Stop | 5 confirmed stops, 4 of them with work under way. The slowest took 4.34 s, with two gates paused. |
| Durability | 525,853 acknowledged outcomes, each once on all three nodes. 222,806 of 796,743 calls ended unacknowledged. Nothing was acknowledged without A, or with the whole ledger away. |
| Fresh reads | 183 reads of single nodes. Another 33, begun as a node came back, were compared record by record and lacked none. |
| One leader | 17 terms of the controller and 21 of the ledger |
| Recovery | All four clients had enhanced replies in their last 10 s, and an acknowledgement within 0.75 s of each of the three long outages of the ledger. |

A second cluster ran meanwhile, with clients on the outbox of 6b501ad beside the present ones. Its ledger was killed for 300 s and lost a disk, and was later paused for 24 s before both relays were killed.
All 192,543 acknowledged outcomes were kept once, and none of 192,551 requests failed. It did not test decay or a stop.

| Case, on real processes | 6b501ad | 1813dad |
|---|---|---|
| 128 callers clear 31,300 records after the 300 s. **The fifth run's first defect is fixed.** | 49.5 s | 21.5 s |
| A new connection, with 16,384 long tokens pending and about 8,300 more to be retried | 69 pending after 0.5 s; clear in 5.3 s | 5,956 pending after 0.5 s; clear in 6.4 s |

Reading the two changes, and running them on virtual time against a mock relay, found three defects. None breaks a promise above.

| Defect | Case | 6b501ad | 1813dad |
|---|---|---|---|
| **Records past the first 4 MiB wait up to 5 s to be resent**, so a call can time out unsent while the ledger is healthy. It takes tokens of over 256 characters; the usual is 90. | 16,384 calls with 1.8 s left, and tokens of 260, 380 and 594 characters. The mock never overflows. | None fails | 1,024, 6,144 and 10,240 fail |
| **The resend's bound leaves out the notices** that the next renewal sends. A connection holds 8.39 MB beyond the kernel's buffer. Only bytes were counted: no overflow was seen. | The longest tokens, a full outbox and 8,192 notices | 14.93 MB | 8.67 MB |
| **Any long time without an unpaced answer counts as an outage**, so the pace is fast with no backlog to clear. `clearingPace` still bounds it. | 200 records/s, then ten minutes idle and a 1 s outage; or ten minutes with one slow second in four | Turns of 15 | Turns of 95 |

Commit e9cd4b3 made the first half of `TestThePaceFollowsTheLengthOfTheOutage` stricter, and **the second half looser**: it added a prompt answer before the short outage.
Without that answer, the turns at 80 and 200 records/s are 42 and 100, against the test's limit of 16. That is the third defect.

This run did not cover latency, a full ledger, outcomes over HTTP, or a relay that alone has no ledger.

### Repeated after the fixes

The first cluster's run was repeated once on the code of cb248c1, with the same driver, seed, 39 rounds and checker. It had 12 of the VM's cores, and CI ran on the others.
**All nine checks passed**: 588,365 requests, 471,109 enhanced replies, 78 cases of decay (at most 4.25 s), 26,996 capped parts (at most 0.97 s ahead), 5 stops,
531,909 acknowledged outcomes on all three nodes, 192 fresh reads and 33 more compared by record, and 16 and 23 terms. Acknowledgements resumed within 0.57 s of each long outage. The second cluster's run was not repeated.

| Defect, on virtual time | At cb248c1 |
|---|---|
| Late resends | **Fixed for the case found**: no call with 1.8 s left fails. The wait is now at most 1.5 s, but starts at tokens of over 128 characters, not 256. With 0.45 s left and tokens of 206, 3,072 of 16,384 calls fail, where none did at 1813dad. |
| The resend's bound | **Fixed for the first burst**: 6.79 MB with the notices. The rest follows on timers, however slowly the connection drains, and the total is 8.69 MB after 0.35 s. No test guards the bound: the outbox's tests pass with the old half in place of the quarter. |
| What counts as an outage | **Half fixed.** Idle time gives turns of 15. One slow second in four still gives 95, [by choice](pacing-a-backlog.md). Callers that all pause 6 s between tries now count as short outages: ten minutes of 200 records/s clear in 65 s, against 21 s with pauses of 4 s. |

The loosened test is again exactly that of 6b501ad, and the outbox's tests only gained assertions. The present tests catch the code of both 6b501ad and 1813dad.
**One case of e9cd4b3 was replaced, and fails if put back**: a single 2 s call after ten silent minutes takes 32, 58 and 65 s at 30, 80 and 200 records/s, against 25 s. That input is also what idle time looks like, so the case was wrong.
Its replacement retries throughout the outage under the same limit, but only at 200 records/s.

## A seventh run, on loopback

Commit 1f5b589, again with **no separate machines, no power loss and no partition**. Two clusters ran once each, at the same time, on 12 cores of a VM that was overloaded: its load average reached 52. The checker was unchanged.

- **The sixth run's schedule**, with its driver, seed and 39 rounds, took 7.7 minutes. One round went wrong. The three paused ledger nodes died of SIGHUP, most likely because the driver's parent exited then, so that outage lasted 33 s and ended in a restart.
- **A new schedule** of 31 rounds, shuffled by seed 170341229, took 5.5 minutes at 570 requests/s between bursts, with mutual TLS. Each call and reply carried up to 128 KiB of its own, compared at both ends.
  A seventh of requests had their context cancelled within 2 ms. Two of the four client processes closed and replaced their clients under load, 1,391 times. Two client processes, a gate and a relay ran under the race detector.

| Rounds | Fault in the new schedule |
|---|---|
| 2, 3, 1 | Gates killed, ended or paused at random for 8 s; all gates paused, the replicas killed, and a gate paused through a failover; all gates restarted with no controller |
| 2, 4, 1 | Each group's leader killed three times running; a pause of all controllers, both relays, all followers, and two clients; each relay killed four times |
| 1, 1, 2 | 12 short pauses of servers and relays; deposed leaders resumed as a follower of each group is paused; 14 random, overlapping faults |
| 3, 2 | The case of A, B and C in the ledger, and in the controller during a stop. B's disk was old three times and empty twice. |
| 2, 1, 1 | Each disk of a group emptied in turn; both leaders rolled back; an emptied ledger node killed as it rejoined |
| 2, 1 | All servers and relays killed, with a disk of each group emptied or rolled back; all ledger nodes killed for 12 s, and one emptied |
| 2 | A stop while gates come and go; a stop with a gate paused, and then a failover |

| `audit check` found no breach of | The sixth run's schedule | The new schedule |
|---|---|---|
| No failures | 595,294 requests | 250,782 |
| Purity | 365,815 enhanced replies, and 114,833 dropped attempts | 98,821 and 40,756, with no changed payload and no race |
| Decay | 80 cases, within 4.35 s | 46, within 4.20 s |
| The cap | 22,966 parts, at worst 0.98 s ahead | 9,929, at worst 0.79 s |
| Stop | 5 confirmed, 4 with work under way | 4 and 3 |
| Durability | 533,161 acknowledged outcomes, each once on all three nodes. 323,146 of 905,083 calls ended unacknowledged. | 217,133. 57,495 of 295,321 ended so. |
| Fresh reads | 175 by count, and 32 record by record | 129 and 27 |
| One leader | 17 terms of the controller and 22 of the ledger | 19 and 17 |
| Recovery | All four clients | All four |

**Some replies were held past their deadline of 100 ms**, within the checker's grace of 250: 151 and 118 by over 1 ms, and at worst by 158 and 107 ms. The longest holds were 212 and 200 ms, against 37 in the sixth run.
That leaves out 107 and 866 requests that met a pause or a stall of their client. Every client stalled for 100 to 270 ms at times, which points to the overload, but the cause was not traced.

Since cb248c1, the buffers of frames and calls are reused. Every reader of a frame copies from it before the next, and a call is recycled only when it cannot be sent again.
One process then ran a server, 8 gates, 3 clients and baseline's lanes, with distinct payloads of up to 3 MiB. It cancelled calls, and closed and replaced gates, lanes and a client throughout.

| Build | Calls answered, through the SDK and through `lane` | Second placements | Wrong payloads |
|---|---|---|---|
| As committed, 50 s | 38,056 and 72,361 | 142 | None |
| Under the race detector | 1,697 and 5,583 | 16 | None, and no race |
| The same, with each buffer wiped as it is given back | 2,232 and 6,278 | 21 | None, and no race |
| Broken on purpose: a call is recycled once sent, 25 s | 51,252 and 63,653 | 138 | **Caught**: 454 wrong enhanced values |
| Broken on purpose: a frame is given back before it is read, 25 s | 28,324 and 56,445 | 73 | **Caught**: 261 changed calls, and a wrong enhanced value |

**`Close` leaks nothing measurable.** Each lived for up to 5 s under load, and was closed in any state. After each of 12 batches, one goroutine was left, the open files had not grown since the first, and everything closed had been collected.

| Started and closed | Cycles | Live heap after the first batch | After the last |
|---|---|---|---|
| A client | 3,129 | 5,569 KiB | 5,573 |
| A gate | 1,214 | 5,142 KiB | 5,158 |
| A server with all three roles, a gate and a client | 569 | 5,751 KiB | 5,777 |

One defect was found. It breaks no promise above.

| Defect | Evidence |
|---|---|
| **The first dials are not spread if the list of gates comes late.** Their second runs from the first request, even when no gate is known. So a client that serves before a relay answers still dials all at once. | 24 dials took 901 ms with the relay there, 479 ms with it 0.5 s late, and 20 ms with it 1.5 s late. The effect on latency was not measured. |

This run did not cover latency, a full ledger, outcomes over HTTP, or a relay that alone has no ledger.

### Repeated after the fix

Commit ffa266c begins that second once a gate is known. Both schedules ran once more on it, at the same time, on 16 cores, with the same seeds, rounds, workloads and checker. All 39 and 31 rounds ran as planned. **No defect was found.**

| `audit check` found no breach of | The sixth run's schedule | The new schedule |
|---|---|---|
| No failures | 584,574 requests | 243,564 |
| Purity | 439,887 enhanced replies, and 14,004 dropped attempts | 129,436 and 19,859, with no changed payload and no race |
| Decay | 76 cases, within 4.23 s | 43, within 4.31 s |
| The cap | 27,892 parts, at worst 0.98 s ahead | 13,099, at worst 0.93 s |
| Stop | 5 confirmed, 4 with work under way | 4 and 2 |
| Durability | 514,738 acknowledged outcomes, each once on all three nodes. 208,725 of 770,759 calls ended unacknowledged. | 208,673. 50,661 of 279,701 ended so. |
| Fresh reads | 200 by count, and 33 record by record | 133 and 27 |
| One leader | 20 terms of the controller and 22 of the ledger | 16 and 19 |
| Recovery | All four clients | All four |

The 24 first dials now take 961 ms with the relay there, 915 ms with it 0.5 s late, and 962 ms with it 1.5 s late. `TestAClientOpensEveryLaneButNotAllAtOnce` fails with the fix taken out.
A gate that is listed after that second is still dialed at once, however many come with it. The effect of that on latency was not measured.

**No reply was held past its deadline.** The audit's baseline only sleeps, so its own lateness measures the machine's.

| Both clusters | At 1f5b589 | At ffa266c |
|---|---|---|
| CPU time taken by the hypervisor, in 8 minutes | About 1,300 s | 2.7 s |
| Replies held over 1 ms past the deadline | 269 | 0 |
| Longest hold | 212 ms | 50 ms |
| Baselines that woke over 20 ms late | 3,419 | 6 |
| Requests left out, for a pause or a stall of their client | 973 | 14, all in the planned pauses |

For 248 of the 269, a baseline in the same process woke over 20 ms late during the request. The fix does not touch the wait, so the late replies are put down to the machine.
The hypervisor's share cannot be told from the overload's: the repeat also had four more cores, and left out the tests of buffers and of `Close`. Like the first, it did not judge latency.

## An eighth run, with stolen time

Commit da15031 [cuts extra work](../docs/policy.md#the-governor) while hypervisors take more than usual. Both schedules ran on it at the same time, on 16 cores, with the same seeds, rounds, workloads and checker. All 39 and 31 rounds ran as planned. **No promise under faults was broken.**

The new schedule's processes read a made-up `/proc/stat`, which lost 2% for 10 s in every 30. Its status showed 12 cuts, and a limit under 100% in 251 of 600 samples. One of its stops came during a cut.
Its load is light, so a third cluster ran on other cores, with one replica about 70% busy. It met losses of 2% and 5%, a limit, a stop, four kills of the leader and 12 s without relays.

| `audit check` found no breach of | The sixth run's schedule | The new schedule, with stolen time | The third cluster |
|---|---|---|---|
| No failures | 588,513 requests | 241,151 | 523,297 |
| Purity | 461,360 enhanced replies, and 25,691 dropped attempts | 119,831 and 20,059, with no changed payload and no race | 192,560 and 89,219 |
| Decay | 80 cases, within 4.33 s | 45, within 4.34 s | 5, within 3.66 s |
| The cap | 29,249 parts, at worst 1.00 s ahead | 14,428, at worst 0.95 s | 26,549, at worst 0.95 s |
| Stop | 5 confirmed, 4 with work under way | 4 and 3 | 1 and 1, during a cut |
| Durability | 530,297 acknowledged outcomes, each once on all three nodes. 253,322 of 831,947 calls ended unacknowledged. | 202,122. 45,671 of 267,365 ended so. | 500,101. 19,852 of 569,882 ended so. |
| Fresh reads | 200 by count, and 33 record by record | 130 and 27 | 140 by count |
| One leader | 16 terms of the controller and 23 of the ledger | 17 and 18 | 4 and 1 |
| Recovery | All four clients | All four | Both |

In the two schedules no reply was held over 1 ms past its deadline. The longest hold was 67 ms, and 11 requests were left out for a pause of their client.

| What the commit promises | On the third cluster |
|---|---|
| A cut in about 3 s | 2.0 to 2.5 s, in four cases |
| 20% of spare CPU | The replica's use fell from 69% to between 22 and 24% on average, and reached 45% in bursts of three times the traffic. |
| The limit rises over 10 s | 9.0 to 9.5 s |
| A steady 2% becomes usual in about 20 s | 19.5 to 22.1 s, before that rise |
| An operator's lower limit stands | Under `ebb limit 10%`, use averaged 8% and reached 12%, through a cut and a change of leader. |

| Defect | Evidence |
|---|---|
| **A new leader drops a cut that is in force.** The guard's limit is saved, and this one is not. | At a loss of 5%, the limit was 100% for 4 s. In the last of them the replica began 841 parts, against about 275 a second under the cut. The new schedule lost three cuts so. |
| **A step with no reports counts as no loss**, so an outage wears the usual loss down. | At a steady 2% that had become usual, 12 s without relays brought a new cut. The limit was under 100% for 29 s. |
| **A new leader starts with no usual loss**, as the docs say. So where over 0.3% is usual, every failover costs harvest. | At the same 2%, the limit was under 100% for 32 s. |
| The README and the guarantees still say that Ebb does not watch for stolen time. | By reading |

The loss was made up, so it slowed nothing and did not fall with a cut. This run does not show that a cut protects latency, nor that probing takes at most 30% of the time.

### Repeated after the fixes

Commit fe0a9a5 saves the limit and the usual loss, and skips steps with no reports. All three clusters ran once more on it, with the same seeds, rounds, workloads and checker. The third began about 3 minutes after the first.
All 39 and 31 rounds ran as planned. **No promise under faults was broken, and the four defects are gone.** The real hypervisor took 50 s of CPU time, against 9 s before.

| `audit check` found no breach of | The sixth run's schedule | The new schedule, with stolen time | The third cluster |
|---|---|---|---|
| No failures | 588,772 requests | 237,084 | 520,833 |
| Purity | 441,100 enhanced replies, and 15,672 dropped attempts | 52,391 and 11,836, with no changed payload and no race | 221,836 and 117,633 |
| Decay | 80 cases, within 4.35 s | 44, within 4.20 s | 5, within 4.10 s |
| The cap | 30,494 parts, at worst 0.98 s ahead | 16,025, at worst 0.90 s | 26,879, at worst 0.95 s |
| Stop | 5 confirmed, 4 with work under way | 4 and 3 | 1 and 1, during a cut |
| Durability | 519,799 acknowledged outcomes, each once on all three nodes. 228,932 of 796,201 calls ended unacknowledged. | 205,833. 63,668 of 289,673 ended so. | 504,667. 43,509 of 598,415 ended so. |
| Fresh reads | 194 by count, and 33 record by record | 132 and 27 | 141 by count |
| One leader | 19 terms of the controller and 20 of the ledger | 19 and 15 | 4 and 1 |
| Recovery | All four clients | All four | Both |

No reply was held over 1 ms past its deadline. The longest hold was 53 ms, and 5 requests were left out for a pause of their client.

| Defect | Now |
|---|---|
| A new leader drops a cut | The limit stayed at 20%, and the replica began 227 to 262 parts a second in the next 4 s. In the new schedule, eight new leaders met a cut and all kept it. |
| An outage wears the usual loss down | At a usual 2%, the limit stayed at 100% through 12 s without relays, and afterwards. |
| A new leader starts with no usual loss | At the same 2%, the limit stayed at 100%. |
| The docs contradict the code | The README, the guarantees and the harvest page now agree with it. |

Four cuts came in 2.0 to 2.5 s. The replica's use fell from 77% to between 22 and 26% on average, and reached 38%. The limit rose in 9.0 to 9.5 s, or 14 s across a failover, and 2% became usual in 21 s.
Under `ebb limit 10%`, use averaged 8% and reached 12%. `ebb_stolen_ratio` read 0, 0.020 and 0.050 at those losses, and `ebb_stolen_limit_ratio` read 1, 0.2 and 0.2.

**The new schedule enhanced 22% of requests, against 50% before.** Its limit for stolen time was under 100% in 471 of 602 samples, against 251 of 600, but from 15 s on the guard's limit was the lower.

| Still open | Evidence |
|---|---|
| **The guard cut extra work with no harm to be seen.** This commit does not touch it, and it made no cut in the last run of this schedule. | After 15 s it set a limit of 2.7%, and later 2%. Through many failovers, that never passed 12% in the remaining 320 s. In the seven spells before the first cut, baseline's median and p90 were within 5% of those beside them. |
| A step in which only replicas' gates report still counts as no loss. | By reading. It was not tested. |
| A new leader's status shows a loss of 0 for about 4 s, even under a cut. | At losses of 2% and 5% |

The guard's likely cause is by reading only. One baseline in 16 takes 45 ms and the rest 5 ms, so the p95 of a spell's few requests can fall on the quick side, which reads as gross harm.
As before, the loss was made up, so this run does not show that a cut protects latency.

### Repeated after the guard's fix

Commit 70b039e addresses those three. All three clusters ran once more on it, with the same seeds, rounds, workloads and checker.
All 39 and 31 rounds ran as planned. **No promise under faults was broken.** The real hypervisor took 33 s of CPU time, and other jobs shared the machine.

| `audit check` found no breach of | The sixth run's schedule | The new schedule, with stolen time | The third cluster |
|---|---|---|---|
| No failures | 587,392 requests | 240,104 | 521,119 |
| Purity | 435,176 enhanced replies, and 14,382 dropped attempts | 118,480 and 19,874, with no changed payload and no race | 222,077 and 118,197 |
| Decay | 70 cases, within 4.31 s | 44, within 4.32 s | 5, within 3.93 s |
| The cap | 30,392 parts, at worst 0.97 s ahead | 15,503, at worst 0.97 s | 26,852, at worst 0.99 s |
| Stop | 5 confirmed, 4 with work under way | 4 and 3 | 1 and 1, during a cut |
| Durability | 509,676 acknowledged outcomes, each once on all three nodes. 253,095 of 809,417 calls ended unacknowledged. | 203,549. 45,967 of 269,258 ended so. | 504,785. 50,482 of 605,614 ended so. |
| Fresh reads | 193 by count, and 33 record by record | 136 and 27 | 136 by count |
| One leader | 17 terms of the controller and 22 of the ledger | 17 and 16 | 4 and 1 |
| Recovery | All four clients | All four | Both |

No reply was held over 1 ms past its deadline. The longest hold was 42 ms, and 11 requests were left out for a pause of their client.
The first schedule enhanced 74% of requests, against 75% and 78% in the last two runs, and had 70 cases of decay against 80. Its status was not sampled, so the cause is not known.

A fourth cluster, with 24,299 requests at a usual loss of 2%, had its reserved gates paused and then killed while its replica ran on. It broke no promise, but had no stop to check.

| Defect | Now |
|---|---|
| The guard cuts with no harm | Gone from these runs. Its limit was 100% in all 599 samples of the new schedule, which enhanced 49% of requests, against 22%. |
| Only replicas' reports count as no loss | **Partly fixed.** With the reserved gates paused for 3 s and for 12 s, the limit stayed at 100%. With all of them killed for 12 s, the loss read 0, and their return brought a cut. The limit was under 100% for 28.5 s. The code counts such steps on purpose, so that a cut can end. |
| A new leader shows a loss of 0 | For about 1 s, against 4 s |

The false cut had come in only one run of two, so the guard's test was also given made-up spells: 1,000 trials of eight for each case.

| Baseline, and quiet requests in a spell | Trials with a cut, before | Now |
|---|---|---|
| One in 16 slow, no harm; 60, 100 and 160 | 532, 498 and 403 | 0, 0 and 3 |
| 11% slow, no harm; 100 | 343 | 0 |
| Half slow, or lognormal, no harm; 100 | 0 | 0 |
| Six cases with harm of 20 to 100%; 100 or 250 | All | All |

Those requests were independent, and real ones share queues. No cluster met real harm. The commit's own test does not ask the guard to see a doubling when half of 300 requests/s are slow.

On the third cluster, four cuts each came in 2.5 s. The replica's use fell from 82% to between 18 and 25% on average, and reached 40%. The limit rose in 9.0 to 9.5 s, or 14 s across a failover, and 2% became usual in 21 s.
That loss stayed usual through a failover and 12 s without relays. Under `ebb limit 10%`, use averaged 9% and reached 12%. No new leader dropped a cut. As before, the loss was made up.

### Repeated after the last fix

Commit 924ab1a keeps the usual loss while every reserved gate is down. All four clusters ran once more on it, with the same seeds, rounds, workloads and checker.
All 39 and 31 rounds ran as planned. **No promise under faults was broken.** The real hypervisor took 14 s of CPU time.

| `audit check` found no breach of | The sixth run's schedule | The new schedule, with stolen time | The third cluster | The fourth |
|---|---|---|---|---|
| No failures | 588,656 requests | 236,933 | 523,431 | 24,168 |
| Purity | 449,673 enhanced replies, and 16,504 dropped attempts | 120,818 and 20,786, with no changed payload and no race | 224,546 and 106,335 | 16,915 and 5,682 |
| Decay | 80 cases, within 4.32 s | 45, within 4.29 s | 5, within 3.96 s | 4, within 0.04 s |
| The cap | 31,279 parts, at worst 0.99 s ahead | 16,849, at worst 0.99 s | 26,407, at worst 0.97 s | 11,700, at worst 0.92 s |
| Stop | 5 confirmed, 4 with work under way | 4 and 3 | 1 and 1, during a cut | It has no stop, so the check fails as untested. |
| Durability | 520,497 acknowledged outcomes, each once on all three nodes. 218,588 of 786,635 calls ended unacknowledged. | 204,712. 60,759 of 285,471 ended so. | 504,300. 37,721 of 592,409 ended so. | 24,164. None of 26,581 ended so. |
| Fresh reads | 200 by count, and 33 record by record | 130 and 27 | 147 by count | 80 by count |
| One leader | 18 terms of the controller and 22 of the ledger | 19 and 17 | 4 and 1 | 1 and 1 |
| Recovery | All four clients | All four | Both | Its one client |

No reply was held over 1 ms past its deadline. The longest hold was 42 ms, and 15 requests were left out for a pause of their client.
The two schedules enhanced 76% and 51% of requests, against 74% and 49%. In the new one, 21% of `Record` calls ended unacknowledged, against 17%, and 22% in the run before that.

| Defect | Evidence |
|---|---|
| The usual loss wears down while every reserved gate is dead | **Gone.** The limit was 100% in all 266 samples from the first pause on, through the kill of 12 s and the return. The commit's test fails on 70b039e. |
| **New: readings from before such an outage can bring a needless cut after it.** It costs only harvest. | In a model of the controller, the reserved gates died 4 to 10 s into a loss of 2%, and returned a minute later with no loss. The limit fell to 20%, and was under 100% for 13 s. There was no cut after a loss of 12 s or more, nor on 70b039e. Status shows the old loss meanwhile. No cluster met this case. |

On the third cluster, four cuts came in 2.0 to 3.0 s, against 2.5. The replica's use fell from about 76% to between 21 and 24% on average, and reached 41% in bursts. The limit rose in 9.0 to 9.5 s, or 13.5 s across a failover, and 2% became usual in 22.5 s, against 21.
That loss stayed usual through a failover and 12 s without relays. No new leader dropped a cut, and the guard made none in the three clusters whose status was sampled.

That cluster kills the leader three times, not four as said above: the kill during its stop hits the former leader, by then a follower. The two schedules cover a stop through a failover.
As before, the loss was made up, and loopback gives no power loss and no partition.

## The dispatcher, on separate machines

Two runs on 16 VMs of 2 or 4 cores, in plain text: three controllers, three ledger nodes, three relays, eight gates on four machines, two clients and an operator.
All were in one cell, at 600 requests/s between bursts. The first run was of 40ec2da. The second was of 6d23c03 with the two fixes below, 1edc311 and b8d6eca.
Each had the same 5.3 minutes of faults, and a stop about every 30 s. There was no other run.

| From, in s | Fault |
|---|---|
| 2, 26, 53 | Each relay in turn loses power; is paused for 6 s; is cut off from everything for 6 s. One of each three is the dispatcher in use. |
| 80 | One-way cuts of 7 s: each relay from the gates; the controllers from two relays; the clients from all relays; all relays from the gates |
| 138 | All controllers lose power, then all ledger nodes, and then all controllers are paused for 7 s |
| 167 | A node of each group is cut off; the next cannot send to its group; the third cannot hear its group |
| 185 | In the ledger, C loses power, A and B go on for 5 s and lose power, and C starts with a rolled-back B, 6 s before A |
| 208 | Half of the replicas lose power; all gates are paused for 3 s; a client is paused for 6 s; all relays lose power |
| 241 | A controller loses power and its disk. A ledger node and then another controller are replaced by new machines at the same addresses. |

| `audit check` found no breach of | First run | Second run |
|---|---|---|
| No failures | 281,388 requests; the longest hold was 40 ms | 263,690; 44 ms |
| Purity, and each part on its own shard | 104,059 enhanced replies, 32,894 of them chained; 2,108 dropped attempts | 173,958, 57,684 and 9,680 |
| Decay | 30 cases, within 4.23 s | 43, within 4.27 s |
| The cap | 14,427 parts, at worst 0.98 s ahead | 20,695, at worst 0.98 s. The busiest second drew 197%, and the busiest ten 101%. |
| Stop | 10 confirmed, 8 with work under way | 9 and 7 |
| Durability | 238,753 acknowledged outcomes, each once on all three nodes. 22,767 of 285,267 calls ended unacknowledged. | 226,210. 15,900 of 264,572 ended so. |
| Fresh reads | 211 reads of single nodes | 192 |
| One leader | 6 terms of the controller and 5 of the ledger | 5 and 7 |
| Recovery | Both clients | Both |
| Takeover | 21 cases; the longest gap in enhanced replies was **1.17 s** | 17; 0.33 s |
| Late work | 152,704 parts; none computed over 53 ms after its request began | 255,241; 64 ms |

The checks of late work and of shards are new. That of takeover now also counts a relay that only a gate lost, or that lost the controllers, and watches until its lease is over.
The first run's recorder did not yet note the last kind. After 245 s of the second run, `ebb value` gave 0.97 to 1.03, 1.89 to 2.12 and 1.94 to 2.06 for true uplifts of 1, 2 and 2.

The checker passed the first run, but its share of enhanced replies, second by second, showed more:

| Finding | Cause | State |
|---|---|---|
| **Both clients' leases ran out when one relay was cut off**, with two sound relays at hand. That is the gap of 1.17 s, where the aim is under one. | A peer's patience doubled with each timeout within 10 s of the last, however well each relay had answered in between. Faults 9 s apart took it to 4 s. | Fixed in b8d6eca. `TestRelaysThatHangInTurnAreEachLeftWithinASecond` fails without it, and no lease lapsed in those rounds of the second run. |
| **Half of the requests had no cutoff.** | The audit's own fault: its slow requests were all of shard a, so Ebb rightly held nothing for shard b. | Fixed in 1edc311: every 17th request is slow, not every 16th. No limit changed. |
| With two relays of three cut from the controllers, both clients' leases lapsed for up to 1.2 s. | By the code, a peer whose next relay is no better waits 2 s before it moves again. | Open. It costs only harvest. A stop overlapped this round in both runs, so the takeover check did not judge it. |
| Once in each run, prices rose and over half of the enhanced replies went, for 20 and 37 s. | Probably [stolen time](stolen-time.md). After the second run its limit stood at 45%, and the replicas' machines had lost 1 to 2% of all their time. Status was not read during either. | Not traced further |

These runs did not cover latency, TLS, several cells, `Forward`, large calls, or `ebb members replace`.

## The dispatcher again, after the last fixes

Two runs of 2145e9a, each on 16 VMs of 1 to 4 cores in the roles above. There was no other run. **No promise was broken.**

- **The repeat** had the same load and every fault above, in 8.4 minutes. It added the loss and return of all replicas, twice; a replica machine paused, and one cut off; power loss of a shard's only host;
  of each relay on a lossy network; of the ledger on slow disks; and of all nine servers at once. Each pair of relays was cut from the controllers. Both leaders and the dispatcher in use were destroyed and replaced.
- **Split plans.** The repeat split no plan, so it never had the dispatcher gather answers. A second run therefore used a worker whose `itemCost` was patched from 40 to 600 µs, which gave every plan two to four parts.
  It had 240 requests/s between bursts, and 2.4 minutes of power losses, pauses and cuts, most of them at relays and gates.

| `audit check` found no breach of | The repeat | Split plans |
|---|---|---|
| No failures | 467,081 requests; the longest hold was 45 ms | 54,686; 40 ms |
| Purity, and each part on its own shard | 346,874 enhanced replies, 112,756 of them chained; 18,173 dropped attempts | 29,219, 9,355 and 6,810 |
| Decay | 46 cases, within 4.23 s | 12, within 4.13 s |
| The cap | 36,498 parts, at worst 0.92 s ahead | 38,018, at worst 0.99 s |
| Stop | 16 confirmed, 12 with work under way | 4 and 2 |
| Durability | 408,083 acknowledged outcomes, each once on all three nodes. 37,220 of 485,928 calls ended unacknowledged. | 44,565. 4,989 of 53,986 ended so. |
| Fresh reads | 524 reads of single nodes | 210 |
| One leader | 6 terms of the controller and 8 of the ledger | 2 and 2 |
| Recovery | Both clients | Both |
| Takeover | 340 cases; the longest gap was 0.76 s | 126; 0.39 s |
| Late work | 502,269 parts; none computed over 48 ms after its request began | 180,789; about 45 ms, corrected for the clocks |

Takeover now counts a loss once for each process that saw it, so its cases cannot be compared with those above. After the repeat, `ebb value` gave 0.99 to 1.03, 1.92 to 2.07 and 2.002 to 2.052 for true uplifts of 1, 2 and 2, so the last interval just misses.
When all replicas came back after 8 s, 96% of replies were enhanced again within about a second. Status was read every second, and quiet periods brought no cut in its 684 answers.

| Finding | Evidence |
|---|---|
| **The audit as committed splits no plan.** | All 502,269 parts of the repeat were whole stages. A stage costs about 1 ms, and `Split` makes no part under 1 ms. The two runs above had the same workload. |
| **The checker does not notice clocks that are too far apart.** | In the second run the gates' clocks were 50 to 85 ms behind the clients', where it needs 50 at most, and it put the latest work at "0s". Decay and late work had far more room than that. That run's stops and fresh reads are weaker evidence. In the repeat, gates and clients agreed within about 6 ms. |
| Stolen time cut the limit to 4.2%, and it was under 100% for 62 s. It costs only harvest. | One reserved machine lost 3 to 6% of its time, and went on losing 4% with no extra work. For 10 s, 30 to 60% of replies were enhanced. It was the only cut of either run. |
| Leases can still lapse when two relays of three are cut from the controllers. | In one of four such rounds. That is the gap of 0.76 s, and it costs only harvest. |

Like the two above, these runs did not cover latency, TLS, several cells, `Forward`, large calls, or `ebb members replace`.

## After the changes for busy machines

One run of 20574c2, on 16 VMs of 2 or 4 cores in the roles above, with the same load and 4.9 minutes of faults. There was no other run, and no VM was lost unplanned.
Clocks were set together first, and were within 14 ms of each other at the end. **No promise was broken in it.** Reading the code found a defect in latency, which the audit does not check.

| From, in s | Fault |
|---|---|
| 3, 30, 57 | Each relay in turn loses power; is paused; is cut off from everything |
| 84 | One-way cuts of 7 s: the controllers from two relays; the clients from all relays; all relays from the gates |
| 120 | All controllers lose power, then all ledger nodes, and then all controllers are paused for 7 s |
| 151 | A node of each group is cut off; the next cannot send to its group; the third cannot hear its group |
| 171 | In the ledger, C loses power, A and B go on for 5 s and lose power, and C starts with a rolled-back B, 6 s before A |
| 188 | All replicas lose power; all gates are paused; a client is paused; a shard's only host loses power; all nine servers lose power at once |
| 239 | Each group's leader loses power and its disk. Another ledger node is destroyed, and replaced by a new machine at its address. |

| `audit check` found no breach of | Evidence |
|---|---|
| No failures | 270,918 requests; the longest hold was 46 ms |
| Purity, and each part on its own shard | 180,400 enhanced replies, 58,293 of them chained; 10,569 dropped attempts |
| Decay | 44 cases, within 4.12 s |
| The cap | 19,342 parts, at worst 0.98 s ahead. The busiest second drew 190%, and the busiest ten 104%. |
| Stop | 10 confirmed, 6 with work under way. One took about 7 s to return, across a second failover. |
| Durability | 224,904 acknowledged outcomes, each once on all three nodes. 34,744 of 281,908 calls ended unacknowledged. |
| Fresh reads | 241 reads of single nodes |
| One leader | 7 terms of the controller and 7 of the ledger |
| Recovery | Both clients |
| Takeover | 160 cases; the longest gap was **1.06 s**, against 0.76. It came at one client, with two relays cut from the controllers, as before. The aim is under 1 s and the limit 2. |
| Late work | 261,221 parts; none computed over 47 ms after its request began |

`ebb value` gave 0.98 to 1.04, 1.90 to 2.07 and 1.95 to 2.04 for true uplifts of 1, 2 and 2.
The gates' machines lost at most 0.3% of their time, so the run did not test the new rules for stolen time. Nor did it cover latency, split plans, TLS, several cells, `Forward`, large calls, or `ebb members replace`.

### Defects in the changes since 2145e9a

**On a one-core host that shares its core with a busy process, the new `sched_yield` slows baseline, and the gate does not see it.** The call is raw, so it keeps Go's only processor while the neighbor runs, and baseline waits.
It also falls between two slices, so the guard against long slices, which used to back off here, never does.

A probe bound a gate and a spinning process to one core, with about 150 baseline calls a second of 0.2 ms and 100 jobs of 2 ms. Each figure is over 5 s, on a shared machine, with no controller.

| Build | Runs | Baseline's p50, ms | Its p99, ms | The gate's own share |
|---|---|---|---|---|
| No extra work | 4 | 0.39 to 0.65 | 5.4 to 5.7 | |
| `Yield` as in 2145e9a | 4 | 0.44 to 0.71 | 6.3 to 6.7 | 5 to 13% |
| **20574c2** | 4 | **2.5 to 2.7** | **9.0 to 10.5** | **100%** |
| A trial that counts a long `sched_yield` as a slice | 2 | 0.57, 0.60 | 5.5, 6.8 | 2% |

An earlier probe, with one endless job that no share restrains, gave a p99 of 8.3 ms on both builds against 5.1, and a p50 of 3.1 ms against 0.5. With no neighbor, it found no harm on either build.
The added wait is a few milliseconds, so it matters where baseline is short. The controller's tests may still catch it.

| Smaller, and costing only harvest | Evidence |
|---|---|
| The two cuts for stolen time multiply | A gate's share is its grant times its own share, and each stops at an eighth. A fleet that loses over 4% can get 1/64 of its spare CPU. This is from reading the code. |
| The test that a neighbor's loss costs little covers only the controller | It finds no cost for a steady 2.5%, or for a pause in every fifth second. Given those losses, a gate's own rule keeps 76% and 77% on average. |

### Changed tests

| Change | Judgement |
|---|---|
| 19923f2: the lab's cuts also cover a relay's resolved addresses | **The old rig was wrong, and the new one is stricter.** Peers dial what a name resolves to, and a link that no rule names is left alone. The new test fails on the old code. Earlier runs on machines named by host name show nothing about cuts from peers to relays. The same commit kills 20 relays in `full-size`, not 12, to keep a third of 60. |
| a044550: each reference request gets its own connection | **The old test was wrong, and the new one is as strict.** The old one failed 6 times in 200, each time because the reference request failed. net/http panics on a connection after a full-duplex handler leaves its body unread. The new one passed 200 of 200, and no comparison changed. |
| c060c6b: neighbors' losses in `stolen_test.go` go from 5% to 2.5 and 3.5% | **Not as strict, and the old test was not wrong.** The rule changed on purpose: a loss of over 4% is now always cut for, and a new test checks that. No promise rests on the old one. |

### After the fix for `sched_yield`

One run of 4424a47, on 16 VMs of 2 or 4 cores, with the same load and 5 minutes of faults. There was no other run. **No promise was broken in it.** Clocks ended within 15 ms of each other.
The faults were rebuilt from the table above, so their lengths and targets may differ. The two leaders that lost their disks were killed, and did not lose power.

| `audit check` found no breach of | Evidence |
|---|---|
| No failures | 313,154 requests; the longest hold was 40 ms |
| Purity | 226,852 enhanced replies, 73,787 of them chained; 10,108 dropped attempts |
| Decay | 40 cases, within 4.13 s |
| The cap | 25,388 parts, at worst 0.97 s ahead. The busiest second drew 195%, and the busiest ten 104%. |
| Stop | 9 confirmed, all with work under way |
| Durability | 273,287 acknowledged outcomes, sought on all three nodes. 21,080 of 321,569 calls ended unacknowledged. |
| Fresh reads | 273 reads of single nodes |
| One leader | 7 terms of the controller and 8 of the ledger |
| Recovery | Both clients |
| Takeover | 120 cases; the longest gap was 0.33 s |
| Late work | 329,952 parts; none computed over 44 ms after its request began |

`ebb value` gave 0.94 to 1.004, 1.94 to 2.02 and 1.95 to 2.12 for true uplifts of 1, 2 and 2.
The run has the same gaps as the last. It does not check latency, so it does not show that the fix cures the defect above.

## Can it fail?

| Broken on purpose | Result |
|---|---|
| 44 doctored histories, some of them just inside a promise | Each gets its expected verdict, from one check only (`go test ./lab/audit -run Doctored`). |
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

## The rig's conditions

Commit edd1686 makes the lab's nodes read their conditions through the network poller, [since a blocking read froze them](a-ramp-that-froze-hosts.md).
**The old rig was wrong, and the new one is as strict for the faults that a scenario names.**

| Question | Finding |
|---|---|
| Was the old rig wrong? | Yes. `slow` only multiplies a host's speed. From 45 to 46 s in `gray-failures`, on the ramp, the control's p99 was 342 to 423 ms, and is now 56 to 86. |
| Did a limit, seed or workload change? | No. Both runs have the same scenario, seeds and 395,624 requests. The control's p99 fell from 93.3 to 69.6 ms, and the limit with it. |
| Does each fault still arrive? | The sender and the code that applies a condition are unchanged, and kills and stalls are signals. From 50 to 56 s, with the hosts at their slowest, the control's p99 in each second is within 7 ms of the old rig's in 16 of 18 seconds, and within 13 in all. |
| As promptly? | Yes. The false notice reached the last client in 4.5 to 6.1 ms, against 7.6 to 8.3. In a model of a one-core host with no gate, 60% busy, a condition's p99 delay was 17 ms against 57. An overloaded host hears late either way. |
| Was the failure chance? | **Not shown.** The old rig was not run control against control. In three of the four pairs examined, the ramp's worst second was 12 to 23% worse with extra work, and in one it was 15% better. |
| What is no longer tested? | By accident, the old rig froze busy serving hosts briefly, 20 times a second. If Ebb makes that worse, `gray-failures` no longer shows it. A repeated `stall` of serving hosts would settle it, and has not been run. |

## Not covered

Latency, the refusals of TLS roles, groups of five, the proxy, clock steps and the death of a client are left to the lab and the packages' own tests.
