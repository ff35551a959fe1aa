# The proxy rations how often baseline waits for extra work

## Problem

A model server cannot be interrupted, so a burst of baseline larger than `--keep-free` waits for extra work to end. The guess was that quiet spells would show the harm and cut the share.
With one proxy they had not done so after 40 s: baseline's p99 stayed two thirds higher.

## Options

`go run -C bench ./bursts steady`, or `bursty`. The backend has 8 workers, 4 of them kept free, and takes 20 ms a call. Baseline is 100 calls a second, singly or 8 at once.
Three runs of 30 s with extra work and 30 s without, on a 32-core AMD EPYC VM with a load average near 100. The first option is the same command without the call of `ration`.

| Option | Traffic | p99, with over without | Enhanced replies a second |
|---|---|---|---|
| Only keep slots free | bursty | 1.63, 1.65, 1.67 | 90, 96, 90 |
| Also ration the waits | bursty | 1.07, 1.10, 1.20 | 1, 2, 1 |
| Only keep slots free | steady | 1.08, 1.10, 1.13 | 74, 72, 75 |
| Also ration the waits | steady | 1.11, 1.14, 1.14 | 70, 55, 62 |

Three later runs with rationing gave 1.03 to 1.11 under bursts, and 1.08 to 1.10 with 68 to 84 replies a second under steady traffic.

## Choice

Ration. The proxy knows exactly when a baseline call finds the slots taken by extra work. It allows that for one call in 200, and withdraws until enough calls have passed.
That costs up to a sixth of the harvest under steady traffic, and nearly all of it under bursts that fill the backend, where the harvest was taken from baseline.

## What is not settled

The ratios that remain, of about 1.1, are 2 to 5 ms on a machine that was overloaded, with the callers of extra work in the same process. Rationing did not lower them under steady traffic,
so they are probably not waits for a slot. They have not been measured on an idle machine.
Withdrawing is all or nothing. Keeping more slots free by itself might harvest more, and was not built.

## The length of a backoff

- The first 20 calls are not judged by their time. After them, short rests with no warning teach the proxy baseline's own pace.
- One spell of waits, such as a pause of the backend, rests extra work for at most 400 calls. Each further spell may rest it four times as long, until calm times have made up for them all.
