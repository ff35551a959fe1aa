# Callers took another cluster's node for their own

Also found as `foreign-folder-joins-clusters`, and as `commands-read-retired-address`, where a backup held the other cluster's records.

**Found by** a tester, which is a model.

**How it showed.** After `members replace`, the old machine was used for another cluster. At the next failover the relays sent it every outcome, and `Record` returned nil for 222 to 364 that never reached their own ledger.
And one node with another cluster's folder led the relays to that cluster's controllers, so gates ran 3,650 to 4,219 jobs after a confirmed stop. That came with [an earlier fix](bug-replaced-leader-unknown-to-relays.md).

**Cause.** Only Raft's messages named their group. Callers believed whoever answered at an address in their flags, or at one that any node had named.

**Fix.** Nodes give their group's id with its voters, and only if they have a seat in it. Relays, the ledger's clients and the operator's client share one rule (`internal/wire/roster`).
They hear a node that has their group's id, or one of its seats, or another name for a seat, or whose group holds more of the addresses that they were given than theirs ever did.
They ask any other address who it is before they send it anything, and ask all that they were given if its group holds under half of those.
Servers name a group's voters to commands before the rest of their flags.

**What failed.** The first version always heard a group that held most of the given addresses, asked only the first address, and knew a name only if the leader had answered at it. A second tester broke each:
`running-relay-defects-to-stranger`, `restarted-relay-keeps-stranger` and `new-cluster-behind-name-refused`.

A third tester broke the second version too. Other names for one group's nodes did not add up (`names-hide-own-cluster`), and now do.
A server that is no controller names no group, and was believed (`stranger-ledger-node-misleads-commands`); a controller's word now comes first.
And a seat was trusted however old (`cut-relay-trusts-former-seat`). An address is asked again after any failure, and a group that holds only a few of the seats waits until the old one has been silent for 10 s.
Three cases of the roster's test gained that wait, which has a test of its own.
A fourth tester showed that a leaderless node of a history given up by `rebuild` could then take a relay back (`returning-node-takes-relay-from-rebuilt-group`). A group that was left needs a leader to return. No new tester has tried that change.

**Rejected on paper.** Dropping an address from the flags once a leader leaves it out: it may be another name for a member. Going by the id alone: a group that is overridden or made anew would need every relay restarted.
Going by voters in common: a pilot that moves between two looks has none.

**Tests.** `TestAnotherClusterAtAnAddressInTheFlagsGetsNoRecordStopOrGate`, `TestCommandsAreSentToTheLedgersVotersFirst` and `TestANodeWithAnotherClustersFolderNamesNoneOfItsNodes` in `internal/ops/server`. `TestOnlyAnotherClustersNodeIsAStranger` in `internal/wire/roster`.

**Left.** A process that starts while its own group is down may follow the stranger ([what else is left](bug-stranger-ties-with-own-group.md)). A group that is made anew at a retired address is a stranger until its callers restart, and they log that. A stranger of the release 48a21cb gives no id, and is believed.

**Cost.** One more round trip for a command, and for a caller's first call. Running relays take 10 s longer to follow a group that has a new id and few of the old seats.
