# A token reveals its request to whoever holds it

**Found by:** Reading, by a model.

**How it showed:** The segment, hints and feature bins could be read with no key, and tokens go to users' devices.

**Cause:** Tokens were signed, and not encrypted.

**Fix:** A token is a shell and a secret (`internal/value/token/seal.go`). The shell parses as a token of 0.4 that has only an ID and a time, so clients of 0.4 pass it on, and `token_key` is unchanged in every language. The secret is under XChaCha20-Poly1305, with the ID as its nonce. The segment's name is padded to 32 bytes, or the length would name it.

The ledger's leader says with each answer whether a member is of 0.4, and relays pass that on with each grant. Until all are new, clients issue plain tokens. If a sealed one reaches a ledger of 0.4 all the same, it lacks the mark of that ledger's key, so the answer is `foreign`, which is tried again, and not `forged`, which is final.

**What was rejected:**
- AES-GCM, which the standard library has. Its nonce has no room for a whole ID, and one repeated nonce, as from a cloned VM, would let a holder forge any token.
- Encrypting in place, to keep the length. Version 0.4 checks that hints are finite and that the probability is at most 1, and the names' lengths would show.

**What remains:** With names of over about 360 bytes in all, a token passes the 594 characters that a recorder of 0.4 takes. `UPGRADING.md` has the step.

**Cost:** A typical token has 156 characters and had 95. On one core of a busy Xeon VM, `Issue` takes 866 ns and took 581, and `Verify` 558 against 397 (one run each of `go test ./internal/value/token -run xx -bench . -cpu 1`).

**Tests:** `TestATokenRevealsNothingOfItsRequest`, `TestATokensLengthDoesNotTellShortSegmentsApart`, `TestTheTokenOfAReplyIsEncryptedAndRecorded`, and `TestARollingUpgradeUnderLoadFailsNoRequestAndLosesNoRecord`, which runs today's SDK against servers of 0.4.
