# `Middleware` lost trailers that were not declared

**Found by:** A tester, which is a model, at 48a21cb.

**How it showed:** A request with an `Ebb-` header and no `Trailer` header reached its handler without its trailer.

**Cause:** The handler gets a copy of the request, which shares the map of trailers. With none declared there was no map, and net/http later made one for the original alone.

**Fix:** A chunked request gets an empty map before it is copied.

**Test:** `TestARequestThatLosesAHeaderKeepsUndeclaredTrailers` in ebbhttp.
