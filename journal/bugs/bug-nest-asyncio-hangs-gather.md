# With nest_asyncio, a `gather` over a plan's task hung

**Found by:** A tester, which is a model.

**How it showed:** A service applied nest_asyncio before it imported Ebb. 12 of 1,133 requests never got an answer, and no plan was served. 0.4 did not have it.

**Cause:** A mixin derived from `asyncio.Future`, which nest_asyncio replaces with the Python class. Its methods then ran on `gather`'s compiled future.

**Fix:** The mixin has no base.

**Test:** `test_a_gather_ends_where_asyncio_has_been_given_its_python_classes`.
