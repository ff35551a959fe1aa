# A stranger's former seats tied with the caller's own group

**Found by:** A tester, which is a model. It came with [bug-stranger-ties-with-own-group](bug-stranger-ties-with-own-group.md).

**How it showed:** Two clusters traded machines. One had once held all three of a caller's addresses and held one again, and the caller's own held two. `ebb stop --wait` stopped the stranger, and one new relay in four sent it every outcome.

**Cause:** Present and former seats made one count, so 2 against 1 became 3 against 3, and the first to speak won. With a full count the other addresses were not even asked.

**Fix:** Present seats break that tie. A caller asks all its addresses once if its group sits at under half of them.
Only a group that has a leader, and shares no seat with the other, wins a tie: the survivor of a rebuild still names all its old seats.
And only in the caller's first 10 s with a led group: otherwise a running relay would defect once its group had moved away and a new cluster was made on the old machines.

**Tests:** `TestAStrangerThatOnceHeldAllTheAddressesIsLeft`, `TestTheSurvivorOfARebuildWinsNoTieByTheSeatsThatItNames` and `TestARunningCallerStaysWithAGroupThatHasLeftAllItsAddressesToAStranger` in internal/wire/roster.

**Cost:** that one round waits for a silent address, 0.4 s in a command and 1 s for the ledger.

**Rejected on paper:** one ranking, by seats held, then a leader, then present seats. It loses to the survivor when the flags use other names, or when the rebuilt node had an older roster.
So there are two rules: which group the flags stand for, and whether one group has taken another's seats. A single exact rule needs a rebuilt group to name its parent, which no stored folder does.

**Left:** while the caller's own group is electing, it looks just like a survivor beside a rebuilt group, and such a stranger is followed.
A stranger that ties in both counts is followed if it speaks first: `TestAStrangerThatTiesWithTheCallersOwnGroupIsLeft` is expected to fail.
