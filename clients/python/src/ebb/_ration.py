"""Bounds the reads that a plan has made with no turn, which no store's limit counts."""

from ._types import PlanError

_AT_FIRST, _STARTS_FOR_ONE = 5.0, 100
_SIGNED = "_ebb_ration"
_MOST_WRAPPERS = 8


class Ration:
    """Such a read cannot be refused, since baseline may share it. So the plan's later starts are."""

    def __init__(self) -> None:
        self._left = _AT_FIRST
        self.reaches_baseline = False  # whether a baseline has raised an error that Ebb gave the plan

    def sign(self, error: BaseException) -> None:
        if isinstance(error, PlanError):
            vars(error).setdefault(_SIGNED, self)

    def admit(self) -> None:
        self._left = min(self._left + 1 / _STARTS_FOR_ONE, _AT_FIRST)
        if self._left < 1:
            raise PlanError("ebb: the plan is resting, since too many of its shared reads were made with no turn")

    def spend(self) -> None:
        self._left = max(self._left - 1, 0)


def note_failed_baseline(error: BaseException | None) -> None:
    """If the error was first a plan's, that plan shares its work in a way that Ebb had not seen."""
    for _ in range(_MOST_WRAPPERS):
        if error is None:
            return
        if ration := vars(error).get(_SIGNED):
            ration.reaches_baseline = True
        error = error.__cause__ or error.__context__
