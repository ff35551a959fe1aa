# A cluster's identity, by construction

## The problem

Ten of version 0.3's known issues lost acknowledged records or a confirmed stop. A tester, which was a model, showed two on real processes:

| Mix-up | Records lost | Calls after a confirmed stop |
|---|---|---|
| `--bootstrap` left in a grown pilot's flags, and its disk lost | 1,307 of 6,502 | over 2,000 |
| Another cluster at an address that was still in a relay's flags | 1,784 of 5,889 | over 2,000 |

About 40 fixes had tried to detect such things afterwards, and each left another case. There were three causes.

1. A group could change size under one id, so its own old disk was a valid majority of one. Random marks were meant to expose that disk, but a copy carries the marks too.
2. Callers elected their cluster by counting addresses, and could change their mind. They could not go by the id, because `override` and `rebuild` changed it.
3. Flags decided things: whether to found a group, and how many nodes to hear from at a start.

## The rule

An id holds each group's name and size, and neither ever changes. Every call states the id, and the receiver checks it. A group of another size is another group, even with the same name.
So an old disk always has the right number of others to hear from, and nothing has to be detected. `override` and `rebuild` raise a generation, and keep the id.

## Choices

These were settled by argument and by tests. No two of them were raced, since none trades speed.

| Question | Chosen | Rejected, and why |
|---|---|---|
| How does an existing cluster get its id? | It is derived: the number of the group's first history, and its count of seats. `ebb id` reads it from servers of 0.3. | Stamping it through the log needs every node upgraded first, so nothing is protected during the upgrade. It also leaves unstamped old disks to be judged somehow. |
| Where is the generation stored? | It is the length of the list of forks, which 0.3 already stores and passes on. A rebuild is a fork that nobody can follow. | A new field seemed likely to be lost by a node of 0.3. The count alone [proved wrong](bugs/bug-rebuild-loses-to-older-overrides.md). |
| One name, or one for each group? | One for each. Existing groups have unrelated numbers, and a controller and a ledger can be bootstrapped apart. | |
| What does a process do with no id? | It accepts only a cluster that has had all of its addresses, and never changes. A cluster [that has been given its id](#when-the-id-is-required) refuses it. | Always refusing to run would break every command line of 0.3, and `ebb stop` with them. A majority of addresses is the old guess. Requiring every address to answer makes `ebb stop` fail while a node is down. |
| Growth from three to five in place | Removed. | Two old disks are within what five may lose, and are a majority of the three. Version 0.3 needed three extra rules for that, and the size would have to leave the id. |
| Where is the fence of an import? | In the group's roster, through the log. Every later proposal is dropped when it is applied, for both groups alike. A folder is fenced by a format number that no version starts on. | A command in each state machine is the same logic twice. |
| How long is recording down in an import? | For the last pass only. Blocks are numbered, so each pass starts where the one before found the first unsealed block. | Fencing first would stop recording for the whole copy, which is hours at full size. |
| How is another cluster's token told from an altered one? | Four bytes at the end of the body name the key. Version 0.3 ignores them. | A new token format would get the final `malformed` from old ledgers during an upgrade. Taking bits from the token's source makes collisions likely, and those drop records as duplicates. |
| What does HTTP answer for such tokens? | 503 if nothing in the batch could be taken, and otherwise 200 with `"retry": true` for those entries. | Always 503 lets one token from a test cluster hold up a sender's queue for seven days. |

## When the id is required

At first the id was optional everywhere, so one script without it could still stop another cluster that had taken its addresses.

| Rule | Verdict |
|---|---|
| Always, or after any `ebb bootstrap` of 0.4 | Version 0.3's manual creates a cluster with that command and no id, and none of the testers' cases gives one. |
| Each member remembers that it was given it | Halfway through a rollout, a command would work or fail by which member answered first. An empty disk would forget. |
| A command that turns it on | One more step to forget. |
| **Once every member of a group has it**, kept in the roster | Chosen. It is set at the founding, or by the leader when the last member has restarted. |

`ebb bootstrap` now needs the id on the command and all servers, or on none. A command with one address needs no id, so `ebb id` can always fetch it, and `ebb stop` has a way in.
The caller enforces the rule. A receiver cannot refuse calls that state no id, since the ledger requires it while an upgrade's controllers and relays still run 0.3.
The lab and the demo give their servers an id. `ebb up` does not, so that the addresses that it prints stay enough. Nor do the swarm and `lab/ledgerload`.

## Costs in an import

An import left the plans' costs behind, so `ebb value` had no net value afterwards. Adding them would count twice when an import is repeated. Taking the larger would drop a rescued folder's costs, whose records are added.
So each account keeps its parts by the cluster that spent them, and takes the largest from each. Two copies of one single node are one origin, so only the costlier counts, and `ebb value` allows for the replies that the cost lacks.

The rest of the saved state was read for more of the kind. A plan's first spelling, by which users are dealt, now comes with its account. Prices, cutoffs, cuts and the safe start's allowance are learned again.
The time of the source's last prune comes with its estimates, and refuses pruned tokens. But `ebb value` does not repeat its note that the ledger was pruned.

## What went wrong on the way

- The first version gave the new cluster only its own signing key. Users' hashes are keyed, and the sticky holdout's intervals are clustered by them, so each user would have counted as two. Taking the old key whole would let an old disk accept new tokens. The key is now the old one followed by the new, and only the first half hashes users.
- The check on every call missed `Append`, the one that matters most. gRPC passes a stream that is declared with neither direction to no interceptor. A test that calls each service with a wrong id found it.
- Deleting the rule that took the electorate from the flags also deleted the exception for a single node that has moved, which then waited for its own old address.
- A last pass that held only older records dated its estimates before those of the pass before, so they were declined.
- A server that belongs to no cluster was trusted to say where to look, so another cluster's empty server could lead a command there. It must now name all of the command's addresses too. An old test had passed only by winning that race.

## What no design removes

- **A process with no id, all of whose addresses another cluster has taken.** What it sees is exactly what it would see if that cluster were the one meant.
- **Two running copies of a single node's folder.** Whatever a node could show is in the copy too. Neither harms the other now, a caller stays with one, and `ebb import --folder` merges them.
- **Two groups of one size that 0.3 grew from copies of one disk.** They have the same id for the same reason. No such pair can be made any more.
- **A rebuild while the other members are only cut off.** They go on until they hear of it. The operator has declared them lost, and their folders can be imported.
- **What an interrupted prune of 0.2 left.** That version stored only the prune's time. Version 0.1 stored the same time on a restore that deleted nothing, so the stored bytes do not say whether the older rows are leftovers or whole records. Hiding them would hide acknowledged records. Running the prune again settles it.
- **Damaged databases that stopped at different entries, with no sound copy.** To bring the older forward takes the value that a damaged key had then. If that key may have changed since, the newer database no longer has it, and neither has the log. This needs damage on a majority of disks, which is past the promise.

## Checks

| Check | Command | Result |
|---|---|---|
| The pilot's flags on a member, with an empty disk and then its old one, on real processes | `EBB_TEST_SWEEPS=1 go test ./cmd/ebb -run PilotsFlags -v` | 0 of 2,067 records lost with the id, and 0 of 2,498 without. No false stop. Those of a client that knew only the pilot's address came back by `ebb import --folder`. |
| Another cluster at a stale address, likewise | `-run StaleAddress` | 0 of 966, and 0 of 900. No false stop. |
| A rolling upgrade of the servers from 0.3 under load, with clients and gates of 0.4 | `-run Rolling`, with `EBB_TEST_PREVIOUS` set | No request failed, and 0 of 2,581 records were lost, over both runs. |
| Folders, backups and tokens of 0.2 and 0.3, in seven shapes each | `-run EverySize` | All open whole, with and without the id. Each disk from before a resize is refused. |
| Random schedules with strangers, copied folders and stale flags | `go test ./internal/quorum -run WithStrangers -stranger-seeds 600 -first-seed 41000` | 600 of 600 |
| The earlier kinds of schedule | `-run 'UnderLoad\|WithADisk' -seeds 300 -hasty-seeds 300 -first-seed 42000` | 600 of 600 |
| An import of 4,975,000 rows from three nodes into three, all on four cores | `lab/ledgerload --rate 250000 --for 20s --notices`, then `ebb import` | 14.9 s in one run, of which 5 s await the old leases. The command itself used 2.2 s of CPU. |

The rule took 150 lines out of `internal/quorum`, net of the fence and the reading of stopped folders that it added. The estimate had been several hundred.
[Copies that resume](copying-a-large-node.md) then added more than that, so the package had 7,026 lines where 0.3 had 6,732, until [a later pass](shrinking-quorum.md).
Two ways to make it smaller were rejected. Moving the operator's `Admin` to another package deletes nothing. Dropping the repair from two damaged databases would lose records that 0.3 can save.
`wire/roster` (197 lines) gave way to `wire/identity`, which is over twice as long. Most of that serves processes that have no id, and servers of 0.3.
