# Winning back the ledger's intake

**Problem.** Intake had to stay above 0.9 of 0.3's, and was thought to be 0.89. Timed against 0.3, it was 0.75, or 0.84 with `--thin`.

Each series alternates builds of `lab/ledgerload --rate 0 --batch 2000 --notices --for 15s`. Three nodes and the load share two cores of a busy VM. Figures are thousands of records a second, and each change adds to the one before.

| Series | Build | Runs | 0.3's runs | Ratio of medians |
|---|---|---|---|---|
| 1 | Before | 169, 194, 198 | 268, 258, 256 | 0.75 |
| 2 | An estimator remembers its cells, in place of four maps | 194, 218, 218 | 213, 227, 224 | 0.97 |
| 2 | A direct table before the map of pages of ids | 202, 225, 226 | | 1.00 |
| 2 | Blocks are transposed by words | 221, 257, 229 | | 1.03 |
| 3 | With [five-minute tallies](parts-of-hours.md) | 314, 286, 221 | 233, 323, 315 | 0.91 |
| 3 | The same with `--thin` | 266, 247, 212 | | 0.78 |
| 4 | A batch's pages are touched first, and a seal reuses its buffers | 294, 244, 272 | 258, 259, 266 | 1.05 |
| 4 | The same with `--thin` | 256, 238, 250 | | 0.96 |

In series 3, single pairs ranged from 0.70 to 1.35. So that build was also run at the same time as 0.3, at 50,000 records a second each.
Its nodes took 10.6, 10.5 and 10.4 µs a record, or 11.1, 11.3 and 10.7 with `--thin`, against 10.3, 10.1 and 9.8. The same trial of the last build overloaded the cores, and is void.

Five-minute tallies begin after two million records, so these short runs show only a part of their cost. In a profile, tallying took about 6% of all CPU.

Once tallies also listed their clients, runs of 25 s on three cores took 325, 342 and 319, or 320, 341 and 292 with `--thin`, alternating with 0.3's 338, 319 and 333. The ratios of medians are 0.98 and 0.96.
