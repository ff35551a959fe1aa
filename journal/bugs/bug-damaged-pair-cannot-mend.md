# Two damaged databases could not mend each other

**Found by:** A tester, which is a model. It was what [bug-k14-latent-damage](bug-k14-latent-damage.md) left.

**How it showed:** With a bit flipped in different places on two nodes, and the third disk lost, every record still existed and none of the nodes could give them all.

**Cause:** Only whole, sound databases were copied. Two nodes' files differ, so no file can stand in for another's.

**Fix:** At the same log position their keys and values are the same. After 10 s with no sound copy, a node fetches a damaged one, replays its own log to that position, and writes a new database, reading from one until that fails and then from the other.
The old one is replaced only if that reaches the end.

**Tests:** `TestTwoDamagedDatabasesMendEachOther`, `TestDatabasesThatAreDamagedInTheSamePlaceMakeNoSoundOne`, and `TestASpliceIsExactOrFails` in internal/quorum/store.
With `-splice-seeds 3000`, each copy with a random bit of a table flipped, 1,705 pairs were spliced exactly, the rest were refused, and none was wrong. Those databases have a few small tables, whose ranges overlap.

**Cost:** the node is out of its group during a splice, which stops a group of three that has lost its third disk. It needs room for two more copies.

**Left:** a key that neither can read is lost, short of a backup. A damaged index or footer hides its table's whole range of keys. Nothing is spliced from a peer that has an unreadable file or a damaged manifest, or if the replay meets the damage. [Databases that do not load](bug-damaged-trio-never-splices.md) came later.
