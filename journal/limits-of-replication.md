# Limits of replication that no fix removes

| Limit | Why it stays |
|---|---|
| A majority of disks lost, or a pilot's only one, loses writes. So may `override` and `rebuild`. | A write is on a majority, and all of those copies are gone. What could be done is that the loss is [not silent](bugs/bug-old-disk-looks-whole.md) where any node has heard of the write, and that [two histories do not mix](bugs/bug-returning-node-diverges.md). |
| One node dead and another restarted stops a group of three. | The restarted node sees the same as when its disk is old and the dead node has the only copy. Going on would lose writes within the promised limit. |
| A disk lost during a replacement stops the group until `rebuild`. | The node that is being replaced is one lost disk, so that is two of three. The last one cannot know that it has everything. |
| Syncs that take longer than a caller waits acknowledge nothing. | An acknowledgement means that a majority has synced. |

## Two tests that were weakened

`TestASlowSnapshotHoldsUpNoProbeAndDoesNotStartOver` asserted nothing once there had been an election. It allows one more transfer for each election, and no more.
The roster and damage tests still run one group at a time. They run Raft at four times its speed, so a starved process loses elections that it would not at the shipped timing. Each checks as much as before.
