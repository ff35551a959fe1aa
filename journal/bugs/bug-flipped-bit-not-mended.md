# One flipped bit was not mended in nearly any real frame

**Found by:** A tester, which is a model, at 48a21cb.

**How it showed:** A pilot never started again after one bit of a batch of 200 outcomes was flipped.

**Cause:** A frame with 512 zero bytes in a row was taken for a torn write and left alone. The ledger writes rows as byte planes, which are full of such runs. The tests used small frames.

**Fix:** The guard is gone. What it guarded against is real: worse damage passes for one bit once in 2^32 times for each bit of the frame. So each frame ends in a second checksum, of another polynomial, which a repair must also fit. A frame from 48a21cb has none, and must only decode. That release ignores the field.

**Test:** `TestMendRestoresABitOfWhatTheLedgerWrites` uses the ledger's own encoder. `TestMendLeavesWorseDamageThatPassesForOneBit` covers the second checksum.

**Cost:** five bytes and one more CRC for each write.
