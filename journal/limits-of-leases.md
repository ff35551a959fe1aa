# Limits of leases and stops that no design removes

The arguments are by reasoning, and a model wrote them.

## Work that does not yield

Go cannot end a goroutine from outside, and a proxy can only hang up on its backend. The only means left is to end the process, which serves baseline too. So Ebb starts no more of such work, and does not confirm a stop until it has ended.

## A short partition

A client hears of the controllers only through renewals. A partition that begins after one and ends before the next is due changes no message that it gets. Renewing more often shortens the gap, and no rate closes it.

## A relay that is cut off

A lease lets a relay go on without asking, so no word reaches one that is cut off until its lease ends. The leader cannot tell that relay from a dead one. To hand out its share of a cap sooner would break the cap whenever it was only cut off. With no lease, every draw would need a round trip to the leader.

## Controllers on empty disks

The stop was on the disks that were lost. Gates and relays keep nothing on disk, and may all have restarted. The new controllers then see what those of a new cluster see. They have no configuration either, so nothing runs until an operator applies one, and that operator can stop first.
