# Copying a node of any size

**Problem.** A node that joined with an empty disk got one copy of the leader's files, and then the log from that point. The leader holds 4 GiB of log,
about 9.5 minutes at full size. A longer copy was of no use, and the next one began from nothing and was larger. A model that studied 0.3 showed this with
150,000 records/s, copies slowed to 8 MB/s and the hold cut to 64 MiB: copies of 141, 209 and 295 MB, and no vote after 115 s.

## Options

| Option | Converges | Resumes | Verdict |
|---|---|---|---|
| Hold the log for as long as the disk has room | While it has | No. A node that is down holds no log. | Not built. It also moves a follower's trouble onto the leader's disk. |
| Send the log beside the files, and keep it on the receiver | Yes | Only within the 128 MiB that is always kept, about 17 s | Not built |
| Copy ranges of keys, from any node | Only if each round can tell which ranges have changed | From any node | Not built. Without the state machine's help, each round reads the whole database. |
| **Keep each table, and ask again for only the new ones** | While the copy is faster than writes | After any outage, from the same node | Chosen |

It works because the ledger never rewrites a sealed block. Each round sends what was written during the last one, plus the tables that are always
being rewritten: the journal, the seen set and level 0. With a copy speed C, writes W and H bytes of such tables, rounds shrink to H / (C - W), which must
fit in the log that is held. H was some tens of megabytes in the run below, against a shipped hold of 4 GiB.

The receiver now fetches, with the call that a damaged node already used, so there is one way to copy and a large repair converges too.
Fetching is also what lets a copy go on from a node that no longer leads.

## Details that matter

- **Naming a table.** Its number is not enough: numbers come again after a crash, a rollback or a copy. A hash of all its bytes would make a restarted
  lender read terabytes first. The stamp covers the name, size, time of writing in nanoseconds, and last 4 KiB.
- **A follower's database** is taken only if it ends in the term of the leader that ordered the copy. An entry of another term may be committed and
  yet not be in the log of a deposed leader, which would then count the receiver as holding its own entries.
- **Two caches.** Installed tables are links to cached ones, so a repair must not take tables from the cache of an earlier snapshot.

## What went wrong

- I dropped the cache when a read that began at the node's start had been answered. A snapshot answers such a read although it is too old to use, so
  the third round began from nothing in 3 runs of 4. The read now begins after each copy, and is called off by the next.
- I gave up on any lender that was silent for 10 s, as a repair does. `TestASlowSnapshotHoldsUpNoProbeAndDoesNotStartOver` failed, rightly. The leader
  is again waited for without limit. That test now stalls the receiver's reads where it stalled the leader's writes, since the connection is dialed the other way.

## Results

The study's experiment, on real processes and two cores (`go run ./lab/ledgerload --rate 150000 --for 170s --kill-at 60s`, on a build with the same two limits patched in), once:
rounds of 221, 140, 103, 75, 77 and 42 MB, and a vote after 97 s. All three nodes held all 25,485,000 records once.

`TestACopyThatOutlastsTheLogFiveTimesEndsThroughAKillOfEachEnd` copies at three times the speed of writes, through a power loss of the receiver,
a kill of the lender and a change of leader. It sends 1.83 times the first size of the database; writes alone make 1.5 the least possible.

An idle rejoin of 1 GB is no slower (`go test ./internal/quorum -run none -bench Rejoin -benchtime 50000x`, two cores of a busy machine, in turn):
3.27, 3.86 and 4.68 s in 0.3, and 3.29, 3.46 and 3.67 s now.

Not measured: a database of terabytes. Each round links and stamps every table, so it has a cost that grows with their number.

## Why the paced test was slow, and sometimes copied too much

Under the race detector the test took 48 s alone on two cores, and timed out beside others. It was not stuck. Pebble turns its invariant checks on under `-race`, and rebuilds level 0
after each flush, where the test's tiny tables had piled up by the hundred. With level 0 held to 20 tables it takes 13 s, and 1.3 s without the detector.

The quicker test then reported about 600 lost values. They were not lost: a further copy was still causing writes between the check's read and its comparison. The test now waits
for the last copy first, and so counts that copy's bytes too. It also fails if over 5% of the database is sent twice.

About one run in fifteen copied 1.9 to 2.3 times the database, against 1.7. After an election, the old leader's last probe still showed the old term for up to 12 ticks, so the copy began
afresh from the new leader. A voter with cached tables is now waited for. Then 80 runs of 80 copied 1.65 to 1.75 times (`EBB_TEST_SWEEPS=1 go test ./internal/quorum -run OutlastsTheLog -v -count 80`).

## How a copy resumes

- If the log has moved on by the time a copy ends, the node copies again, and fetches only the tables that are new.
- A copy resumes after either end is killed or loses power. Only the table that was in transit is sent again.
- No two nodes have the same files, so the copy goes on from the same node after another has become leader. While that node is down the copy starts afresh from the leader, and it goes back if the first returns with less left to send.

A reviewer, a model, found the test as strict, with two cautions. The smaller level 0 eases the workload, so it is now used only under the race detector. And the test seldom meets the stale
probe, so it does not reliably guard that fix. `TestACopyAwaitsTheNodeThatBeganItThoughItsLastProbeIsOfAnOlderTerm` meets it every time.
