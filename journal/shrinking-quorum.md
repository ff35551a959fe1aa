# Making internal/quorum smaller than it was

**Problem.** The [identity rule](identity-by-construction.md) was to leave the package smaller than 0.3's 6,732 lines, tests aside. With copies that resume, it had 7,026.

**Wrong guess.** I expected more guesses that the rule had made needless. Reading the package, with its tests' coverage, found almost none. What went is plumbing and twins.

| Step | Lines after it |
|---|---|
| `os.SameFile` for the inode files, `vfs.Clone`, `io.ReadAll`, a channel for the queue's lock, and one way to clear or list a folder | 6,938 |
| An operator's order is a function, where it was a kind, a switch and a boolean. One count of majorities, and one opening of streams. | 6,840 |
| Further twins, two small files folded into their callers', and a test's switch that turned the floor off | 6,771 |
| One way to make a unary call, and one to read a database's position | 6,729 |
| One way to close a file once, less [a fix](bugs/bug-tally-holds-pruned-room.md) | 6,723 |

The margin was nine lines. In bytes the package was still 2% larger than in 0.3: 225,264 against 220,391, down from 229,377.

| Kept | Why |
|---|---|
| The check in `ebb bootstrap` that all listed nodes would form one group | Without an id, nothing else stops a node with no list from founding a group of one. |
| Two paths by which a node without room empties its folder | One can read its own log, and so has the stronger guard. Merging them would save 15 lines by using the weaker. |
| The marks of 0.3's single nodes | A damaged database cannot say how large its group is. |
| Going back to the node that has sent the most | Otherwise a kill of the sender restarts a large copy from nothing. The package's tests did not reach this path in the run that measured coverage. |

## A second pass, which missed

[Requiring the id](identity-by-construction.md#when-the-id-is-required) was expected to make more guesses needless. It did not, since a cluster with no id must still run as 0.3's manual shows.

| Tests aside | Lines | Bytes | Lines of code | Bytes of code |
|---|---|---|---|---|
| 0.3 | 6,732 | 220,391 | 5,414 | 168,247 |
| After the first pass | 6,723 | 225,264 | 5,366 | 171,081 |
| With the required id | 6,745 | 226,275 | 5,385 | 172,016 |
| Only the founder checks a founding, silence has one error code, and operators' calls share one entry | 6,731 | 225,673 | 5,367 | 171,270 |

Code leaves out blank lines and lines of comment. **So the package is no smaller in any real sense: as long as in 0.3, and 2.4% larger in bytes.**
Three files that 0.3 lacked, for copies that resume and for retirement, take 11.6 kB, which is twice the excess.

Sending a change only to a known leader saved four lines, and was undone. With no leader it sends nothing, so the caller never hears why it would be refused.

## Checks at dba44628

On four cores of one AMD EPYC VM, with `EBB_TEST_SWEEPS=1`.

| Check | Result |
|---|---|
| `go test ./internal/quorum -run WithStrangers -stranger-seeds 600 -first-seed 74000` | 600 of 600. So did 600 from seed 73000, before the last step. |
| `go test ./cmd/ebb -run Rolling -count 5`, with `EBB_TEST_PREVIOUS` set to 0.3 and `EBB_TEST_ALONE=1` | 5 of 5. No request failed, and none of 14,433 records was lost. |
| `-run 'OpensWhole\|EverySize'` | The folders, backups and tokens of 0.1, 0.2 and 0.3 open whole. |
| `-run 'PilotsFlags\|StaleAddress\|MovesIntoOneOfFive\|Kubernetes'` | All pass. |
| The testers' 33 cases on records and deployment, two cores each | 31 hold. Two cannot test, and [have replacements](tests-changed-for-0.4.md), which pass. A run before the last step found the bug above. |
| `ebb demo` and the Go guide, as typed | Both run. The demo shared its cores, so its latency verdict was inconclusive. Its other five promises held. |
| The Python guide | It runs, with the client on `PYTHONPATH`. Its `pip install` is untried, because the machine cannot reach PyPI for the build backend. |

## Checks after the second pass

On three busy cores, at a1c0ad17 or later.

| Check | Result |
|---|---|
| `go test ./internal/quorum -run WithStrangers -stranger-seeds 600 -first-seed 92000` | 600 of 600. Their nodes get the id as they restart, so it can become required amid the faults. |
| The 33 cases on records and deployment, one core each | 31 hold, and the same two cannot test. |
| `go test ./cmd/ebb -run 'PilotsFlags\|StaleAddress\|MovesInto\|RollingUpgradeUnder\|Kubernetes\|EverySize'` | All pass. |
| `-race -count 20 -run 'GivenItsID\|BeforeAndAfterAnImport'` | 20 of 20. A first try, beside the schedules, ran out of its 280 s with no failure. |
| `ebb demo` | Five promises held, and latency was inconclusive. |
