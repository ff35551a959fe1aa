# Three kinds of `Carry` were not filled as documented

**Found by:** A tester, which is a model, at 48a21cb.

**How it showed:** A later field of the same name and another type failed the plan, and so did a proto2 `required` field. A name given twice doubled a list.

**Cause:** The search stopped at the first field of that name. A request without its required field cannot be encoded. Each name was appended once for each mention.

**Fix:** The search goes on to a field of the same type, and a repeated name counts once. A chain that carries into a required field is made call by call, which works with any codec.

**Test:** `TestExtraWorkThroughADispatcher`, "a chain gives the same on every kind of client". It runs each chain on a plain client, on one with an interceptor, and on `ebbtest`.
