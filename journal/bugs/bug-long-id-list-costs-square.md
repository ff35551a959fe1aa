# A gate's answer with a long list of ids took its client quadratic time to read

**Found by:** A tester, which is a model, trying the gate's coding in pieces. It was new with that change.

**Cause:** The encoder wrote a packed list as one field for each 256 values. That is valid, but protobuf-go copies the whole list so far for each such field.

**Fix:** The pieces' values are joined in one field, as the library writes them.

**Test:** `TestALongPackedListIsOneFieldAsTheLibraryWritesIt`.
