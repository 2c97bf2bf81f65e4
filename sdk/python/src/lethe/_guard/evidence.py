"""Two questions about memories that were read earlier: which of them still live, and when one was last erased."""

from collections.abc import Collection
from typing import NamedTuple

from .. import _calls, _decoding
from .._clock import MAX_VALIDITY, Validity
from .._json import Json, parse
from .._operations import Namespace
from .._results import Memory
from .._session import Options, Plan, Session
from .notes import Labels, Name, Read, as_json

EVER = 10 * 365 * 86400.0  # seconds; a guard that was handed over may have any age


class Live(NamedTuple):
    revisions: set[int]
    names: tuple[str, int]  # the owner's id, and the era
    validity: Validity


def around(namespaces: Collection[Labels]) -> Labels:
    """Gives the narrowest namespace that holds them all."""
    first, last = min(namespaces), max(namespaces)
    return next(first[:n] for n in range(len(first), -1, -1) if first[:n] == last[:n])


def is_rewrite(now: Memory | None, revision: int) -> bool:
    """Tells whether a record has lived on without a break since it had that revision."""
    return now is not None and (now.first_revision or now.revision) <= revision


def live_revisions(
    session: Session, owner: str, namespace: Namespace, oldest: int, valid_for: float | None = MAX_VALIDITY
) -> Plan[Live]:
    def decode(reply: bytes, validity: Validity) -> Live:
        body = parse(reply)
        revisions = {revision for first, last in body["runs"] for revision in range(first, last + 1)}
        return Live(revisions, (body["owner_id"], body["era"]), validity)

    body = {"owner": owner, "namespace": namespace, "from": oldest}
    return session._call("/v1/revisions/list", body, decode, Options(reads=True, scans=True, valid_for=valid_for))


def changed(
    session: Session, owner: str, reads: Collection[Read], valid_for: float | None = None
) -> Plan[dict[Read, bool]]:
    """Gives the reads whose revisions no longer live, each with whether its record was only rewritten."""
    if not reads:
        return {}
    scope, oldest = around({read.name[0] for read in reads}), min(read.revision for read in reads)
    live = yield from live_revisions(session, owner, scope, oldest, valid_for)
    rewritten = {}
    for read in reads:
        if read.revision not in live.revisions:
            now = yield from _calls.get(session, owner, *read.name)
            rewritten[read] = is_rewrite(now.memory, read.revision)
    return rewritten


def not_lived_on(session: Session, owner: str, reads: Collection[Read]) -> Plan[list[Read]]:
    """Gives those whose records have expired or been erased since, even if their names have new ones."""
    return [read for read, lives_on in (yield from changed(session, owner, reads)).items() if not lives_on]


def last_erase(
    session: Session, owner: str, name: Name, within: float, before: int | None = None
) -> Plan[_decoding.LastErase | None]:
    """Gives the latest erase of the key, its namespaces or its owner, within some seconds and before an epoch."""

    def decode(reply: bytes, _: Validity) -> _decoding.LastErase | None:
        _decoding.given((answer := _decoding.answer(reply)).memory)
        return answer.last_erase

    body: Json = {"owner": owner, **as_json(name), "erased_within_seconds": within}
    if before is not None:
        body["erased_before_epoch"] = before
    return session._call("/v1/memories/get", body, decode, Options())
