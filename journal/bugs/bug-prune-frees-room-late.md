# A prune sometimes frees its room late (open)

**Found by:** An author, which is a model, on rerunning older cases.

**How it showed:** In 2 of 3 runs of an older case at 218ec21f, a prune of 44 MiB of restored records freed too little. In the one whose log was read, 23 MiB were in use after 25 s, and 10 after another prune and a restart. One run of 0.4 passed, with 11 MiB.

**Cause:** Not traced. The changes to how tallies give way to records are the first suspect.

**Fix:** None yet.

**Tests:** None yet.
