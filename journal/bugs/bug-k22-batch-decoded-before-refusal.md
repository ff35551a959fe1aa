# A leader decoded a batch before it could refuse it

**Found by:** A load test; see [memory-that-rose](../memory-that-rose.md). It is K22.

**Cause:** gRPC reads and decodes a unary call before its handler runs. So memory followed what callers offered, and 4 MiB of empty entries became two million objects before they were counted.

**Fix:** The call is served as a stream of one message, which is the same on the wire. At most 32 batches are read at once, and the rest refused unread. A batch's entries are counted in its bytes, and it is decoded only
once they have room. A sender that freezes loses its turn after 1 s.

**Tests:** `TestARefusedBatchIsNotDecoded` and `TestFrozenSendersKeepNobodyOut` in internal/value/ledger.

**Measured:** a lone `ebb server` on one core. Each caller sent one batch of 10,000 again and again for 12 s. One run each, on a busy machine.

| Callers | Peak before | After | Batches acknowledged, before and after |
|---|---|---|---|
| 64 | 231 MiB | 287 MiB | 718, 701 |
| 1,024 | 1,033 MiB | 509 MiB | 169, 202 |

The first command, `ledgerload --rate 600000 --batch 2000`, showed nothing on four shared cores: both builds peaked near 400 MiB, and neither finished its backlog in time.

**Cost:** one more copy of each batch's bytes. gRPC still buffers what has arrived of a call until it is refused.
