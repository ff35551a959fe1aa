# Using every core of a wide host

## The problem

`many-cores` harvested 0.42. The gate kept one core of four free, which is most of a shard's spare time, and the replica delivered 2.3 to 2.5 of its 4 cores.
Keeping none free had given 0.50, but one window was 2.5 times the control's, and the median rose to 1.24.

All real figures are from a 32-core AMD EPYC VM that ran nothing else, one pair or one treated half each. Halves of one build differ by about 0.01.

```sh
ebb lab run many-cores --duration 36 --seed 8101 --pairs 1 --no-more-pairs --out DIR   # --control-from DIR for later halves
```
