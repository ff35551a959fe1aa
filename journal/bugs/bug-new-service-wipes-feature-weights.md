# A new service made another lose its feature weights again and again

**Found by:** A tester, which is a model, at 8d8512fb.

**How it showed:** A third of the first service's enhanced replies gained nothing, and a restart did not mend it.

**Cause:** A service was seeded by its place in the sorted list, so two drew the same number for their layouts.

**Fix:** Each service that starts takes the next seed. `binning.Separate` also parts two layouts in use that have one number and different bins, which mends a state that 0.4 saved.

**Test:** `TestAServiceThatIsAddedDrawsLayoutsOfItsOwn` in internal/control/services.
