"""The feed of erases, and what a follower needs beside it."""

from bisect import bisect_left
from collections.abc import Iterator
from dataclasses import dataclass
from datetime import datetime, timedelta
from typing import Literal

from ._clock import Validity, elapsed
from ._errors import InvalidRequestError
from ._json import parse
from ._session import Options, Plan, Session

_LONGEST_WAIT = 20  # seconds, of one request


@dataclass(slots=True)
class Erasure:
    """One erase, as the ledger has it. It holds no name."""

    owner_id: str
    scope: Literal["owner", "namespace", "key", "none"]
    epoch: int
    """The owner's after it. It can cover only what was read at a lower one."""
    erased_at: datetime
    reference: str | None
    receipt: str


@dataclass(slots=True)
class Erasures:
    """One page of the feed, oldest first. If it is shorter than its limit, it has reached the present."""

    erasures: list[Erasure]
    cursor: str

    def __iter__(self) -> Iterator[Erasure]:
        return iter(self.erasures)

    def __len__(self) -> int:
        return len(self.erasures)


@dataclass(slots=True)
class Revisions:
    """Those of an owner's that are live at one moment. Ask it with `in`."""

    runs: list[tuple[int, int]]
    """Each from its first number to its second, the highest first."""
    owner_id: str
    validity: Validity

    def __contains__(self, revision: int) -> bool:
        i = bisect_left(self.runs, True, key=lambda run: run[0] <= revision)
        return i < len(self.runs) and revision <= self.runs[i][1]


def _page(body: bytes, _: Validity) -> Erasures:
    reply = parse(body)
    entries = [
        Erasure(
            e["owner_id"], e["scope"], e["epoch"], datetime.fromisoformat(e["erased_at"]), e["reference"], e["receipt"]
        )
        for e in reply["erasures"]
    ]
    return Erasures(entries, reply["cursor"])


def erasures(
    session: Session, *, cursor: str | None = None, limit: int = 100, wait: float | timedelta = 0
) -> Plan[Erasures]:
    """Reads all owners' erases after a cursor, or of the last 30 days. If there is none, it may wait for one.

    Whoever goes on from each page's cursor sees every acknowledged erase. Or else it raises CursorLostError.
    """
    left = wait.total_seconds() if isinstance(wait, timedelta) else wait
    if not left >= 0:
        raise InvalidRequestError("wait must be zero or more seconds")
    end = elapsed() + left
    while True:
        body = {"cursor": cursor, "limit": limit, "wait_seconds": min(left, _LONGEST_WAIT)}
        page = yield from session._call("/v1/erasures/list", body, _page, Options(scans=True))
        if page.erasures or (left := end - elapsed()) <= 0:
            return page
        cursor = page.cursor


def revisions(session: Session, owner: str) -> Plan[Revisions]:
    """Reads which of an owner's revisions are live. A memory keeps its revision through re-keys."""

    def decode(body: bytes, validity: Validity) -> Revisions:
        reply = parse(body)
        return Revisions([(first, last) for first, last in reply["runs"]], reply["owner_id"], validity)

    return session._call("/v1/revisions/list", {"owner": owner}, decode, Options(reads=True, scans=True))
