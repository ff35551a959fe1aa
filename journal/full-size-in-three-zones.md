# The main job at full size, in three zones

## The question

With the trial in place of the guards, and the new admission, what does the main job harvest on 3,000 hosts that Ebb sorts into cells by itself, and do latency and failures hold when extra work is switched on and off each second?
[The last run](where-the-time-goes.md) harvested 0.12 with cells that the lab named, and could not be judged.

One machine cannot say. It fits about 75 timed hosts, which make one formed cell. It has no relay that several large cells share, no leader with 13,000 peers that really work, and no machines that lose time unevenly.
The smallest fleet that answers it has a machine of 8 cores for each 19 hosts and their clients, [as before](cores-for-a-timed-cell.md). A tenth of that runs first, to try the tools.
