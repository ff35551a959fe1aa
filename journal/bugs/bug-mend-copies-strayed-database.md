# A damaged node mended itself from a strayed pilot's database

**Found by:** A tester, which is a model. It was not tried on older builds.

**How it showed:** A grown pilot's first node led alone on its old disk, and was put out. While it still ran, a bit flipped in another node's database, and that node copied the strayed one's. It then had the wrong records, and was counted for writes that it never stored. One lost disk lost 200 acknowledged outcomes.

**Cause:** Lender and borrower compared only the cluster's id, which a strayed node shares.

Reading found the reverse too. A strayed node that was damaged copied the group's database over records that it had yet to give them, and one that was short of room dropped its folder because the others' indexes were as high.

**Fix:** The borrower judges the roster inside the copy (`sameHistory`). It refuses one of a single seat, and one that lacks the mark of its own last start as a group of one. Nor does a node with such a mark drop its folder.
The marks are in the identity, so they can be read when the database cannot. A node forgets them once it starts with a disk that knows of a larger group.

**What failed:** The first fix had the lender refuse. One whose database does not open cannot read its roster, and still lent.
Going by the marks without forgetting them would have kept a sound member from ever being mended, after a crash while its group grew, or after the group had been shrunk to another node.

**Tests:** `TestAStrayedPilotAndItsGroupDoNotReplaceEachOthersData`, which replaces the lender's test, and `TestAMarkFromBeforeItsDiskKnewOfTheGroupKeepsNoNodeFromBeingMended`.

**Cost:** A strayed node that is damaged or full waits for an operator. A borrower may fetch a strayed node's whole database before it refuses it. A borrower that still runs 48a21cb checks nothing.
