"""Bounds the reads that a plan has made with no turn, which no store's limit counts."""

from ._types import PlanError

_AT_FIRST, _STARTS_FOR_ONE = 5.0, 100


class Ration:
    """Such a read cannot be refused, since baseline may share it. So the plan's later starts are."""

    def __init__(self) -> None:
        self._left = _AT_FIRST

    def admit(self) -> None:
        self._left = min(self._left + 1 / _STARTS_FOR_ONE, _AT_FIRST)
        if self._left < 1:
            raise PlanError("ebb: the plan is resting, since too many of its shared reads were made with no turn")

    def spend(self) -> None:
        self._left = max(self._left - 1, 0)
