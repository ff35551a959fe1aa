# A map of plans that was filled again served another request's plan

**Found by:** A tester, which is a model.

**How it showed:** 152 of 201 enhanced replies were another user's.

**Cause:** The plan was looked up when the agent asked for it, after `run` had returned.

**Fix:** Java and Python copy the map as the request begins.

**Tests:** `testAMapThatIsFilledAgainChangesNoEarlierRequestsPlan`, and its twin in Python.
