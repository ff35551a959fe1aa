# A Python segment given as bytes escaped its limit

**Found by:** A tester, which is a model, by reading.

**How it showed:** The segment `b"vip"`, as Redis or ASGI would give it, went to the agent as `b'vip'`. No limit on `vip` applied to it. That was seen in the encoding, and not run against a cluster.

**Cause:** `str()` of bytes is their literal, as [that of an Enum member](bug-string-enum-segment-escapes-limit.md) is its name.

**Fix:** Bytes count as the text that they spell. Java's and Go's names are strings by type.

**Test:** `test_bytes_count_as_the_text_that_they_spell`.
