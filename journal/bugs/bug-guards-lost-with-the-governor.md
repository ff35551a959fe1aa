# Three checks of the old guards failed with the governor

A model's [review of the changed tests](../tests-changed-for-0.4.md) found them.

## Stolen time was cut late after a neighbor's burst

A burst of 4 s excused later spells for 1.5 times as long, and the median of the gates' readings adds 1.75 s. The next probe then widened the excuse, though the loss had gone with the work.
Now a loss is excused only for as long as one has lasted, with the median's lag counted. Trouble of any kind that outlasts its excuse, and goes in the probe, has no excuse for 30 s.
The cuts come after 4.5 s and 2 s, as in 0.3, and not after 8 s and 17 s.

It costs about 1% where neighbors' bursts vary in length. These are the test cell's mean shares over 15 minutes and eight seeds, with a spell every 20 to 60 s.

| Spells | 2 to 6 s long, before and after | 5 to 15 s long |
|---|---|---|
| 5% stolen | 0.986, 0.973 | 0.978, 0.968 |
| A squeezed host | 0.983, 0.975 | 0.980, 0.971 |
| Baselines 1.5 times slower | 0.985, 0.984 | 0.984, 0.984 |

A first try doubted the excuse whenever the loss had eased. Noise then passed for easing, and a lasting loss left 0.91 of the work where its test wants 0.93.

## A cut ended when the hosts fell silent

A dispatcher took silent hosts for absent ones, and a probe with no readings let its plans return. Now such a probe ends in a cut, which stands until a reserved host answers or all have left the cell.
A silent host is still left out while others answer.

## Plans never grew in a fleet that kept slowing

Growth turned back at each hint of a slowdown. A probe then showed that the fleet had slowed by itself, but the plan had to grow again from the bottom, and met the next hint on the way.
The workload is `ramp` in `policy/frontends_test.go`, where baseline's time doubles in 30 s and goes on rising. The figures are attempts a second from 20 s to 120 s. With no ramp they are 810.

| Design | Ramp from the start | From 40 s |
|---|---|---|
| 0.3 | 714 | 808 |
| The governor as it was | 258 | 687 |
| An acquittal gives back the growth (kept) | 612 | 687 |
| Expect a rise that two probes have confirmed to go on ([the patch](../../bench/governor/drift.patch)) | 602 | 752 |
| Both | 692 | 752 |
| Both, with the expected rise excusing only hints and not probes | 629 | 687 |

Expecting the rise was rejected because it hides harm. When a plan's harm took over from the fleet's own rise, the plan had made baselines 1.46 to 1.74 times slower before it was cut, against 1.17 to 1.34 without it (eight seeds; the test is in the patch).
So probes still take 17 s in 100 of this ramp, and `TestAFleetThatSlowsByItselfIsNeverCut` is expected to fail.
With [the regression](../safe-start-by-regression.md) they take 13 s, and leave 698 attempts a second.

## The limiter's three tests, with the governor on

`TestHarmAtFrontEndsIsCutAndWorkComesBack` and the tests of two speeds and of stalls switch the governor off. Each has a twin with the same workload and the governor on, in which harm is cut as well. Two of their checks often fail with it on, which `TestTheLimitersTestsPassWithTheGovernorOn` is expected to show.

- **A plan keeps 2% of its attempts.** Two convictions leave it none for its rest. We tried leaving it an eighth, which met every limit. But trouble that comes back while a plan has nothing is what clears that plan.
  A harmless plan beside a harmful one then kept 0.002 of its work, and not 0.95, and flickering trouble cost up to 21%. So it was not kept.
- **The limiter's own limit falls.** The governor ends the harm first, so the limiter sees none. `ebb status` then shows the cut, but not the note that front ends may be short of CPU. Showing that needs the harm to go on for the limiter's 7 to 14 s, so it was not tried.

## What they cost elsewhere

With all three, one simulated pair each of `steady`, `moving-tail`, `hidden-store` and `ordinary-day` had the same verdicts as before. Of 32 starts beside a nearly full store, the same 10 broke.
