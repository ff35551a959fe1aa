# A pilot that had once moved led on beside its rebuilt group

**Found by:** A tester, which is a model.

**How it showed:** A pilot changed its address, and grew to three. After a rebuild its machine was restored from an image of the pilot. In its group's reach it acknowledged 500 of 500 outcomes that the group never got, and missed a stop.

**Cause:** The rebuilt group has another id. A node that is alone gave way to another cluster with a seat for it only if its own roster had never changed.

**Fix:** It also gives way if that cluster has a leader, and the node that says so is not one that it has unseated itself.

**Rejected on paper:** dropping the condition altogether. One survivor of a rebuild, back with its old folder, would stop the real group once that had been shrunk to one.

**Test:** `TestWhichOtherClustersStopANodeThatIsAlone`.

**Cost:** A moved pilot at an address where a live cluster still has a seat stops until that seat is removed, as a new pilot does.

**Left:** An image from a group that was shrunk to one, grown again at its former addresses and then rebuilt still leads on. It hears just what the real group hears when most of the nodes that it gave up return.
