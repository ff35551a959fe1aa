"""The set-ups, and the ways of running extra work that are compared in each."""

from collections.abc import Callable
from dataclasses import dataclass

from fleet import HOSTS, IDLE_HOSTS, PROXY_BASELINE, PROXY_WEB, RESERVED_POOLS, Fleet


@dataclass(frozen=True)
class Arm:
    with_ebb: bool
    # Starts what the arm needs on the reserved hosts, and returns the front end's flags for that.
    prepare: Callable[[Fleet], list[str]]
    # Without Ebb: the tuned setting, as the front end's --setting takes it.
    setting: str = ""


@dataclass(frozen=True)
class SetUp:
    replicas: int
    side_call: str
    arms: dict[str, Arm]


def heavy_only(fleet: Fleet) -> list[str]:
    return ["--hosts", fleet.address(*HOSTS)]


def heavy_in_parts(fleet: Fleet) -> list[str]:
    return [*heavy_only(fleet), "--split"]


def deep_in_baselines_processes(fleet: Fleet) -> list[str]:
    return [*heavy_only(fleet), "--deep-hosts", fleet.address(*HOSTS)]


def deep_in_idle_copies(fleet: Fleet) -> list[str]:
    fleet.start_hosts(IDLE_HOSTS, "chrt", "--idle", "0")
    return [*heavy_only(fleet), "--deep-hosts", fleet.address(*IDLE_HOSTS)]


def proxies_before_baseline(fleet: Fleet) -> list[str]:
    for pool, core, host in zip(RESERVED_POOLS, fleet.reserved_cores, HOSTS, strict=True):
        baseline = fleet.address(host + PROXY_BASELINE)
        fleet.start_proxy(pool, core, host, "--slots", "2", "--health", "/", "--baseline", baseline)
    return ["--hosts", fleet.address(*(host + PROXY_BASELINE for host in HOSTS)), "--deep"]


def proxies_before_idle_copies(fleet: Fleet) -> list[str]:
    fleet.start_hosts(IDLE_HOSTS, "chrt", "--idle", "0")
    for pool, core, host in zip(RESERVED_POOLS, fleet.reserved_cores, IDLE_HOSTS, strict=True):
        fleet.start_proxy(pool, core, host, "--slots", "1", "--health", "/")
    return [*heavy_only(fleet), "--deep"]


def twins(fleet: Fleet) -> list[str]:
    fleet.start_twins()
    for copy in IDLE_HOSTS:
        fleet.until_it_works(fleet.get, copy + PROXY_WEB, "/readyz")
    return [*heavy_only(fleet), "--deep"]


SET_UPS = {
    # Baseline only computes, so the heavy model barely fits under its p99.
    "tight": SetUp(
        replicas=2,
        side_call="0ms",
        arms={
            "timeout": Arm(False, heavy_only, "0.9/0.3/0.9"),
            "ebb": Arm(True, heavy_only),
            "ebb-split": Arm(True, heavy_in_parts),
        },
    ),
    # Baseline also waits for a side call, which leaves time. Replicas are scarce, and there is a second plan.
    "roomy": SetUp(
        replicas=1,
        side_call="20ms",
        arms={
            "timeout": Arm(False, deep_in_baselines_processes, "1/0.7/2.5"),
            "timeout-idle": Arm(False, deep_in_idle_copies, "0.9/0.6/2"),
            "ebb": Arm(True, proxies_before_baseline),
            "ebb-idle": Arm(True, proxies_before_idle_copies),
            "ebb-twin": Arm(True, twins),
        },
    ),
}
