"""Keeps a plan from starting while the work that it shares with baseline, or leaves behind, does harm."""

import logging

from ._types import PlanError
from .outcomes._guest import log

_AT_FIRST, _STARTS_FOR_ONE = 5.0, 100
_SIGNED = "_ebb_ration"


class Ration:
    """A read that baseline may share cannot be refused its turn. So the plan's later starts are."""

    def __init__(self, plan: str, everyones: dict[str, "Ration"]) -> None:
        self._left, self._plan, self._everyones = _AT_FIRST, plan, everyones
        self._stopped = self._spent_on = ""  # why
        self.loans: dict[int, str] = {}  # the plan's calls in progress on baseline's connections, with their errors

    def admit(self) -> None:
        if self._stopped:
            raise PlanError(self._stopped)
        for ration in list(self._everyones.values()):
            for why in list(ration.loans.values()):
                raise PlanError(f"ebb: no plan starts while an earlier one has a baseline connection: {why}")
        self._left = min(self._left + 1 / _STARTS_FOR_ONE, _AT_FIRST)
        if self._left < 1:
            raise PlanError(f"ebb: the plan is resting, since too many of its reads had no turn: {self._spent_on}")

    def spend(self, why: str = "baseline may share them") -> None:
        self._left, self._spent_on = max(self._left - 1, 0), why

    def sign(self, error: PlanError) -> PlanError:
        """Marks an error as one that Ebb has given to this plan."""
        vars(error).setdefault(_SIGNED, self)
        return error

    def stop(self, why: str) -> None:
        if not self._stopped:
            self._stopped = f"ebb: the plan {self._plan} is stopped, since {why}"
            log(logging.ERROR, "%s", self._stopped)


def of(plan: str, rations: dict[str, Ration]) -> Ration:
    return rations.get(plan) or rations.setdefault(plan, Ration(plan, rations))


def stop_the_plan_behind(error: BaseException | None) -> None:
    """Takes a baseline's error. If a plan's caused it, they share work in a way that Ebb cannot see beforehand."""
    seen = set()
    while error is not None and id(error) not in seen:
        seen.add(id(error))
        if isinstance(error, PlanError) and (ration := vars(error).get(_SIGNED)):
            ration.stop("a baseline failed with its error. Run work that they share with contextvars.Context().run")
        error = error.__cause__ or error.__context__
