"""The latest checkpoint is the one with the highest id, and LangGraph makes ids from the clock of the app's server."""

from langgraph.checkpoint.base.id import UUID, uuid6

from ..._errors import ConflictError
from ..._operations import List
from ..._session import Plan
from ._thread import Thread, between

_PATIENCE = 3.0  # seconds


def latest_of_all(thread: Thread) -> List:
    return between(thread.at("heads"), None, None, limit=1)


def wait_past_all(thread: Thread) -> Plan[None]:
    """The latest may be a subgraph's, and replays and prunes compare its ids with the root's."""
    for head in (yield from thread.read(latest_of_all(thread))):
        yield from wait_past(head.key)


def wait_past(id: str) -> Plan[None]:
    """Returns once this process makes higher ids, or else a run's turn would be saved and never read."""
    try:
        saved = UUID(id)
    except ValueError:
        return
    while saved.version == 6 and (behind := (saved.time - uuid6().time) / 1e7) >= 0:
        if behind > _PATIENCE:
            raise ConflictError(
                f"this server's clock is {behind:.0f} s behind that of the one that saved checkpoint {id},"
                " so a turn would be lost; set the clocks right, or try again after that time"
            )
        yield behind + 0.001
