# Hours from before a price was set counted as free

**Found by:** A tester, which is a model, at 8d8512fb.

**How it showed:** A net value of about -7.5 was shown as 3.50.

**Cause:** Money was added up at the price of the moment.

**Fix:** An account keeps its CPU-hours by pool, and a new price applies to them all. They are saved, and imported. An account of 0.4 with no cost gives its hours to the plan's first pool.

**Test:** `TestAPriceThatIsSetOrCorrectedLaterAppliesToAllHours`.

**A slip:** imports did not carry the new field at first, which `TestEveryFieldOfAPlansBelongingsIsCarried` caught.

**Left:** hours that 0.4 had costed in part, or wrongly, stay as they were. A real change of price also reprices the past.
