# An import from a running cluster of 0.4 dropped its feature weights

**Found by:** A tester, which is a model, as `import-from-04-drops-feature-weights`.

**How it showed:** The import succeeded and retired its source. The requests that gain most went from 98% of the extra work to half. Importing the same node's folder kept them.

**Cause:** A running source's own controller says what its plans have learned, and 0.4's has no field for that. The import took the empty list for nothing learned. By reading, a target's controller of 0.4 ignores the list too, and cuts go the same way.

**Fix:** No call of 0.4's gives or takes those. So an import of a running cluster is refused, before any change, while a controller at either end answers as 0.4. A folder's import brings all else and then fails. Either works once the controllers are upgraded.

**Test:** `TestNoImportSucceedsBesideAControllerThatWouldDropWhatPlansHaveLearned`.

**Cost:** A running source's controllers must be upgraded first. An import waits up to 2 s, three times at most, for a controller that hangs.
