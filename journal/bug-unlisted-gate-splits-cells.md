# A gate of an unlisted pool cut the fleet into cells

**Found by** a tester, which is a model.

**How it showed.** A gate with 2,048 slots and a misspelt pool joined for 3 s. The only client was left with one or two of eight replicas, for five minutes.

**Cause.** Cells were sized by the cores of every gate, whether or not it could be given work.

**Fix.** Cells are formed only from gates that fit the configuration. A gate gets its cells within a second of its pool being listed.

**Left.** A listed pool's slots still count as cores, and cells are opened however few clients there are.

**Test.** `TestGatesThatCanTakeNoWorkOpenNoCells` in `internal/control/leader`. The fleet of that package's tests had gates of a pool that it did not list, and lists it.

**Cost.** None. Nothing else was tried.
