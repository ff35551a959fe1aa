# An upgraded ledger changed its format unasked

A new ledger leaves 0.3's format at once, since it has no version to go back to. "New" was a guess: that the node had proposed something while its database was empty.
The rolling upgrade's test failed once, on a busy machine, because a ledger of 0.3 had changed format and a member could not go back. The likely cause is a proposal before the log had been replayed.

The guess is gone. A group that 0.4 founded says so in its identity, and only such a group changes by itself.

The old failure was never repeated, so its cause stays unproved. But the change no longer depends on timing: by reading, nothing else asks for it but a named outcome, a kept tally, or thinning after a day. `TestALedgerOf03KeepsItsFormatUnasked` asks a folder of 0.3 as early as it answers, at each of three starts.
