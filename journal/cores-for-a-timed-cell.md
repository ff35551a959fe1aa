# How many cores a cell of timed hosts needs

## The question

Does harvest hold on real sockets at full size? It was 0.28 at 3,000 timed hosts, against 0.47 at 25.

On four cores of one machine, 6 and 12 timed hosts harvest alike, and 25 harvest nothing. So a cell of 25 needs about 8 cores on loopback.
One machine cannot say what a network adds to that. The next step is 25, 19 and 12 or 13 hosts on each 8-core VM, beside 25 hosts spread over four VMs. With their control planes, that takes 19 VMs.
