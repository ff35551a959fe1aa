"""Replays steady latencies under several rules for the cutoff, and prints how long each can be for a given risk."""

from collections.abc import Callable

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view
from numpy.typing import NDArray

type Times = NDArray[np.float64]

WINDOWS, STEPS, REMEMBERED = 2500, 10, 12  # A window moves in so many steps, and so many windows are remembered.
HELD, OVER_BY_ITSELF = 0.15, 0.006  # The shares of replies that are held near the cutoff, and slow without Ebb.
RISKS = (0.003, 0.01, 0.03)

random = np.random.default_rng(1)


def queue(arrivals: Times, work: Times) -> Times:
    done = np.cumsum(work)
    ends: Times = done + np.maximum.accumulate(arrivals - (done - work))
    return ends


def service(n: int, unsteady: bool) -> Times:
    """Returns the tight set-up's baselines, in milliseconds."""
    size = np.clip(random.lognormal(-0.2, 0.65, n), 0.25, 4)
    arrivals, luck = np.cumsum(random.exponential(1000 / 120, n)), random.lognormal(0, 0.1, n)
    drift = np.convolve(random.normal(0, 0.025, n // 120 + 1), 0.9 ** np.arange(50), "same")
    luck *= np.exp(unsteady * np.repeat(drift, 120)[:n])
    stalls = unsteady * (random.random(n) < 0.003) * random.exponential(6, n)
    return queue(queue(arrivals, (0.35 + 0.8 * size) * luck), (0.7 + 1.5 * size) * luck + stalls) - arrivals


def race(name: str, times: Times, n: int) -> None:
    windows, slow = np.sort(sliding_window_view(times, n)[:: n // STEPS]), n // 100
    past = REMEMBERED * STEPS
    cautious = sliding_window_view(windows[:, -slow - 4], past)
    deeper = sliding_window_view(windows[:, -int(slow + 3 * slow**0.5 + 2) - 1], past)
    limits, p99 = 1.1 * windows[past - 1 :, -slow - 1], float(np.quantile(times, 0.99))

    def judge(cutoffs: Times) -> tuple[float, float]:
        over = (sliding_window_view(cutoffs, STEPS)[:-2] > limits[STEPS + 1 :, None]).mean(1)
        return cutoffs.mean() / p99, ((over * HELD + OVER_BY_ITSELF) * n > slow + 3 * slow**0.5).mean()

    def frontier(cutoffs: Times) -> str:
        tried = [judge(scale * cutoffs) for scale in np.arange(0.8, 1.6, 0.01)]
        return ", ".join(f"{max(share for share, broken in tried if broken <= risk):.3f}" for risk in RISKS)

    least = np.minimum(cautious.min(1), 0.95 * cautious[:, -1])
    raised = np.minimum(least * (1 + 0.1 * min(2 - n / 1000, 1)), 0.95 * np.median(cautious, 1))
    share, broken = judge(np.maximum(least, raised))
    print(f"{name}, {n} a window: Ebb's {share:.3f} of p99, with {broken:.2%} broken;", end=" ")
    print(f"the least {frontier(cautious.min(1))}; the mean of a deeper quantile {frontier(deeper.mean(1))}")


if __name__ == "__main__":
    kinds: dict[str, Callable[[int], Times]] = {
        "steady": lambda n: service(n, False),
        "stalls and drift": lambda n: service(n, True),
        "lognormal": lambda n: random.lognormal(0, 1, n),
    }
    for name, make in kinds.items():
        for n in (200, 600, 1500):
            race(name, make(n * WINDOWS), n)
