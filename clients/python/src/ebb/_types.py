"""What an application gives to Ebb, and gets back."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from typing import Generic, Literal, NamedTuple, TypeVar
from uuid import UUID

T = TypeVar("T")


@dataclass(slots=True, kw_only=True)
class Request:
    """What Ebb knows of a request when it decides. Every field is optional."""

    endpoint: str = ""
    """Groups requests whose baseline takes about as long. The cutoff is measured for each endpoint."""
    user: str | int | UUID | None = None
    """Keeps a person in or out of roll-outs and the holdout."""
    segment: str | None = None
    """Groups requests whose value is measured together."""
    shard: str | int | None = None
    """Where the request's work goes in a sharded pool."""
    shards: Sequence[str | int] = ()
    """The shards that `fan_out` calls."""
    size: float = 1.0
    """Scales the plans' configured costs."""
    hints: Mapping[str, float] | None = None
    """The outcome that each plan is expected to add."""
    features: Mapping[str, float | str | None] | None = None
    """Numbers and categories from which Ebb learns what each plan is worth, if there are no hints."""
    start: float | None = None
    """When the request arrived, by `time.monotonic()`, if that was before `do`."""
    deadline: float | None = None
    """Seconds from the start after which a plan's result is useless."""
    exclude: bool = False
    """Keeps the request out of extra work and its measurement."""
    traceparent: str | None = None
    """The present span, as in the W3C header of that name. The agent's span becomes its child."""


class Explanation(NamedTuple):
    """Where one request's time went. Times are in seconds."""

    baseline: float = 0.0
    """From the request's start to baseline's end."""
    held: float = 0.0
    """How long the reply then waited."""
    cutoff: float = 0.0
    """When the plan had to be whole, from the request's start. With no plan it is the endpoint's cutoff, if any."""
    chance: float = 0.0
    """The probability with which the request was to attempt its candidate plan, or 0 if there was none."""
    queued: float = 0.0
    """The longest that one of the plan's answered calls waited in the dispatcher for a host."""
    hosts: tuple[str, ...] = ()
    """The addresses of the gates that answered the plan's calls."""


@dataclass(slots=True)
class Result(Generic[T]):
    """A reply, and how it came about."""

    value: T
    """Exactly what baseline returned, or exactly what the plan did."""
    reason: str
    """One of the SDK's reasons, such as "enhanced" or "late", or "no_agent"."""
    plan: str = ""
    """The plan that was attempted, served or not."""
    token: str = ""
    """Names this reply to `record`. It is empty if the reply was not sampled."""
    error: BaseException | None = None
    """Why the plan failed, or why the request could have none. The request itself has not failed."""
    version: str = ""
    """That of the model which served an enhanced reply, if its hosts state one."""
    explanation: Explanation = field(default=Explanation(), compare=False)

    @property
    def label(self) -> Literal["baseline", "enhanced"]:
        return "enhanced" if self.reason == "enhanced" else "baseline"


class PlanError(Exception):
    """A plan cannot go on. Its request gets baseline."""


class PlanEnded(PlanError):
    """The plan's result is no longer wanted."""

    def __init__(self) -> None:
        super().__init__("ebb: the plan has ended")


class CallError(PlanError):
    """A call to a stage has failed. `code` is the number of its gRPC status."""

    def __init__(self, code: int, message: str) -> None:
        super().__init__(message)
        self.code = code
