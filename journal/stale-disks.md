# Keeping acknowledged data when a disk comes back old or empty

## The problem

Raft assumes that a disk never forgets. Stop C, let A and B acknowledge 100 writes, kill both, and start C beside a B
whose disk is from before. B and C elect a leader. With the rules below switched off, this package loses exactly those
100 of 110 writes (`TestStoppedCLosesEverythingWithoutTheFloor`). With them, it waits for A and loses none.

## The rules, and what breaks without each

| Rule | Without it |
|---|---|
| Hear from enough others before taking part | The loss above. |
| Vote and campaign only at or above the floor | Hearing from A is not enough: if A dies again, B and C elect a leader (`TestFloorOutlivesTheNodeThatSetIt` fails). |
| The leader says, on every append and heartbeat, which entry it believes the follower has | Raft panics: `tocommit(23) is out of range [lastIndex(2)]`. |

The belief carries a term as well as an index. An old disk can be long enough and hold a dead leader's entries, which a
heartbeat would commit unseen.

## Choices

**The leader admits, by probing.** Every node probes every other all the time, and the leader seats whichever node at a
member's address says that it is joining. A join call was the other option. It needs its own leader finding and retries, and
lets any process claim an address. Probes also give the floor, `ebb members` and dead-connection detection.

**A rolled-back node keeps its data.** An old disk is a valid Raft state for a new id, so only the id changes. Wiping it would turn
ten seconds of log into a full copy, at about 3 s a gigabyte.

**Five nodes need more than a count.** Hearing three of four others covers one old disk, but five nodes promise two: A, B and C acknowledge,
A and B roll back, C is dead, and four nodes answer without the data. So three answers are enough only from nodes that have reached their own floor.

**Probes report unsynced entries too.** B's acknowledgement may still be on its way to a leader whose own sync has not finished. That makes the
floor an entry that a crash can lose everywhere, so a node below its floor keeps surveying and takes the lowest safe result.

**One node founds the group.** Bootstrap is forwarded to the first address, which records everyone's random id. The others adopt a founding
roster only if their id is in it. A half-finished bootstrap completes by itself, and a wiped node cannot pass for a founder.

## What was wrong at first

Each was found by the tests, the last two by random schedules.

- **A new learner waited for every seat**, so after a rebuild it waited for a node that would never come. A fresh id has promised nothing, and now waits for nobody.
- **The founding record lived only in the identity file.** A founder that rejoined before its first flush overwrote it, and then took its own folder for corrupt.
- **The floor was the greatest log heard, whoever held it.** In 1 of 400 schedules a learner had the longest log after a power loss. It could not
  campaign, no voter could reach it, and the group stayed down. Ignoring learners is unsafe, since one may have been promoted, and have helped to
  commit, without knowing. Now the leader appends nothing after a roster change until it has applied it, so any entry that relied on the new voter reached
  it along with its promotion. A node that has applied all it knows to be committed, and is still a learner, is left out. 600 schedules then passed.
