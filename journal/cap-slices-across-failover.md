# Keeping a cap through a failover

## The problem

Gates enforce a global cap in slices. A new leader does not know what its predecessor granted, and the predecessor may go on granting for up to 4.5 s after it is deposed.
Granting the cap afresh can double it. Waiting for the old leases to end stops capped plans for seconds at every failover.

## Options

| Option | Why not, or why |
|---|---|
| Replicate every grant | A disk sync in every renewal, so a slow disk would end leases. Not built. |
| Leader to relay to gate, a sub-account at each level | A relay's death strands its share, and the handover has to be solved twice. Not built. |
| **One account for each gate, at the leader; relays only pass claims on** | A relay's death changes nothing. With 3,000 gates and 100,000 clients the whole leader uses 0.19 cores. |

## The rules, and how we know that each is needed

`go test ./internal/lease` runs 300 seeded schedules in which claims and grants are delayed, repeated and reordered, and deposed leaders keep answering. It adds up the slices in force after every step.
With any of the first three rules removed, it finds the cap exceeded.

1. A successor only extends what a gate presents, until the old leases are over.
2. The gate enforces that, against what it holds when the grant arrives. Its claim may be stale, and the old leader may have given the difference away.
3. A leader frees an expired slice only after a quorum round that began after the expiry. Otherwise a successor may have extended it.
4. "Until the old leases are over" is also judged by the start of a quorum round, and not by the clock.

## The wrong guess

The first version had only three rules, and an argument on paper that they were enough. Seed 148 put 1,070 in force against a cap of 1,000. It takes three leaders:
the second is deposed before its wait ends, the third extends one of the first's slices, and the second, whose own lease still runs, sees its clock pass 4.5 s and hands that slice out again.
Rule 4 was a change of one line. Whatever a leader concludes from the passing of time holds only up to its last confirmation.

## What it costs

After an outage that outlasts all leases, capped plans wait 4.5 s more, since the new leader cannot know how long the outage was. The first leader of a new cluster does not wait.
