# Another user's file in the temporary folder stopped all of Java's outcomes

**Found by:** A tester, which is a model.

**How it showed:** A named pipe in a folder of the expected name lost 1,000 of 1,000.

**Cause:** The only sending thread read whatever was there, with no check of its owner or kind.

**Fix:** Both clients pass over a name that is not their user's own folder, and take the next. They read only regular files, follow no links, and where anyone may write take only their user's. Saved files have a thread of their own.

**Tests:** `testANameThatIsTakenInTheTemporaryFolderIsPassedOver`, and its twin in Python.
