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

`go test ./internal/control/lease` runs 300 seeded schedules in which claims and grants are delayed, repeated and reordered, and deposed leaders keep answering. It adds up the slices in force after every step.
With any of the first three rules removed, it finds the cap exceeded.

1. A successor only extends what a gate presents, until the old leases are over.
2. The gate enforces that, against what it holds when the grant arrives. Its claim may be stale, and the old leader may have given the difference away.
3. A leader frees an expired slice only after a quorum round that began after the expiry. Otherwise a successor may have extended it.
4. "Until the old leases are over" is also judged by the start of a quorum round, and not by the clock.

## The wrong guess

The first version had only three rules, and an argument on paper that they were enough. Seed 148 put 1,070 in force against a cap of 1,000. It takes three leaders:
the second is deposed before its wait ends, the third extends one of the first's slices, and the second, whose own lease still runs, sees its clock pass 4.5 s and hands that slice out again.
Rule 4 was a change of one line. Whatever a leader concludes from the passing of time holds only up to its last confirmation.

## After an outage

With those rules alone, a gate whose lease had ended had nothing to present, so capped plans waited 4.5 s more after every long outage. `recover_s` was 7.5 in the simulated `controller-loss`.
The raise ramp was the first suspect, but the wait was most of it.

| Option | Why not, or why |
|---|---|
| Read the outage's length from the wall clock | A step of that clock would break the cap. Not built. |
| Ask the voters how long they have been without a leader | A restarted process does not know. Not built. |
| Hand out only half of the cap, and leave the rest to a successor | No help when the cap is tight, and smaller buckets when it is not. Not built. |
| **Keep a lapsed slice for its gate until a horizon past it is stored** | One write when a slice lapses or a leader starts, and none in a renewal. |

A successor reads the horizon, and gates revive any slice granted from there on. That adds two rules, and the same test finds the cap exceeded without either:

5. A leader gives a lapsed slice away only once the horizon is stored, and a later quorum round shows that it still leads.
6. The gate revives nothing from before the horizon.

| Simulated `controller-loss`, 3 pairs | `recover_s` | Overshoot on reconnecting, in `synchronized-raise` |
|---|---|---|
| Before | 7.5 | |
| Slices revived | 5.0 | 1.09 |
| And the first cutoff pushed, with a ramp of 1 s that starts only then | 4.8 | 1.07 |
| Or with a ramp of 1.5 s, of which a quarter may pass before it | 4.6 | 1.06 |
| That at 1.6 s, after other changes to the cutoff | 5.4 | 1.08 |
| **And a first p99 trusted up to the predecessor's** | 4.9; 4.7, 4.7 and 4.9 with other seeds | 1.06 |

The figure counts from the replicas' return, which is 2.5 s before any controller is back. So the margin is thin, and a real election may use it up.

## A cutoff of unknown age

The same ignorance of time let a successor repeat a cutoff that was hours old. It now uses the saved p99 only if a relay still holds a lease under those terms, and otherwise waits for 200 requests.
The first attempt kept the saved p99 and let the usual short windows lower it. Those err upwards on purpose, and at 100 requests/s gave a cutoff of 40 ms against a p99 of 30.

## Each case as it stands

| Case | What happens |
|---|---|
| Slices would be smaller than one draw | Relays take turns of 10 s. A draw larger than the whole cap is never admitted. |
| A relay is lost | Another gets a quarter of its slice within 2 s, and the rest after about 6 s. |
| The leader changes, or the cluster is new | No slice grows for 5.5 s. If an election takes over about a second, a quarter of each is lost for that time, or up to 30% of the cap if slices were moving. |
| The controllers were down | Each relay gets about three quarters of its slice back at once. |
| The controllers' disks hang | Lapsed slices stay unused. |
| A leader or dispatcher runs 0.3 | Gates get slices of the cap, and enforce them. |
