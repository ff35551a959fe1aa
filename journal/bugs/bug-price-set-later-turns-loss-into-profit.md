# Hours from before a price was set counted as free

**Found by:** A tester, which is a model, at 8d8512fb.

**How it showed:** A net value of about -7.5 was shown as 3.50.

**Cause:** Money was added up at the price of the moment.

**Fix:** An account keeps its CPU-hours by pool, and a new price applies to them all. They are saved, and imported. [Hours that 0.4 counted](bug-upgraded-hours-keep-old-price.md) came later.

**Test:** `TestAPriceThatIsSetOrCorrectedLaterAppliesToAllHours`.

**A slip:** imports did not carry the new field at first, which `TestEveryFieldOfAPlansBelongingsIsCarried` caught.

**Left:** a real change of price also reprices the past.
