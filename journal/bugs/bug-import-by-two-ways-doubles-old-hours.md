# Hours of 0.4 that are imported by two ways are priced twice

**Found by:** A tester, which is a model, trying the repricing of 0.4's hours.

**How it showed:** A cluster of 0.4 was imported into a second, which then worked. A third imported both. With the price set to 100,000, `ebb value` charged about 165,000 an hour.

**Cause:** `placeOldHours` gives the old hours to the account's pools, and not to those of the imported part. The second cluster then exports them as its own.

**Fix:** Old hours are placed in each imported part first, so a cluster's own part has only its own. The saved format is the same.

**Test:** `TestHoursOf04ThatAreImportedByTwoWaysArePricedOnce`, in each order, and with a plan on several pools. Without the fix an hour costs 1,499 at a price of 1,000.

**Cost:** None.
