# A gate of an unlisted pool cut the fleet into cells

**Found by** a tester, which is a model.

**How it showed.** A gate with 2,048 slots and a misspelt pool joined for 3 s. The only client was left with one or two of eight replicas, for five minutes.

**Cause.** Cells were sized by the cores of every gate, whether or not it could be given work.

**Fix.** Cells are formed only from gates that fit the configuration. A gate gets its cells within a second of its pool being listed.

A listed pool's slots did the same, as would as many real cores: cells were opened however few clients there were, and the gates of a cell with none lay idle.
No cell is now opened past the number of clients (`TestManySlotsOpenNoMoreCellsThanThereAreClients`). A slot still counts as a core. Both run one call at a time, and calls are what loads a dispatcher.

**Test.** `TestGatesThatCanTakeNoWorkOpenNoCells` in `internal/control/leader`. The fleet of that package's tests had gates of a pool that it did not list, and lists it.

**Cost.** None. Nothing else was tried.
