# Losing a zone on a real network

## The question

Do the promises and harvest hold on a real network, through the loss of a zone's power and links and a mass reclaim?

One machine cannot say. Its 32 cores burn 19 hosts in three zones, which leaves a zone one replica and one shard. And a stopped process's kernel still acknowledges packets, which a dead zone's does not.

The smallest fleet with a standard cell in each zone is 75 hosts. At five hosts on each 8-core VM, with one VM for each zone's clients and one for its servers, that is 21 VMs.
