# Hours of 0.4 that are imported by two ways are priced twice

**Found by:** A tester, which is a model, trying the repricing of 0.4's hours.

**How it showed:** A cluster of 0.4 was imported into a second, which then worked. A third imported both. With the price set to 100,000, `ebb value` charged about 165,000 an hour.

**Cause:** `placeOldHours` gives the old hours to the account's pools, and not to those of the imported part. The second cluster then exports them as its own.

**Fix:** None yet, for lack of time. The one to try places the hours in each imported part. The repricing was not undone, since without it every upgraded cluster keeps a wrong price.

**Test:** `TestHoursOf04ThatAreImportedByTwoWaysArePricedOnce` is expected to fail.
