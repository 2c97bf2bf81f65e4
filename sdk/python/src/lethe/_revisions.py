"""The call that confirms many pages at once."""

from typing import NamedTuple

from ._clock import Validity
from ._json import parse
from ._operations import Namespace
from ._session import Options, Plan, Session


class Live(NamedTuple):
    revisions: set[int]
    names: tuple[str, int]  # the owner's id and era
    validity: Validity


def live_revisions(
    session: Session, owner: str, namespace: Namespace, oldest: int, valid_for: float | None = None
) -> Plan[Live]:
    body = {"owner": owner, "namespace": namespace, "from": oldest}
    return session._call("/v1/revisions/list", body, _live, Options(reads=True, scans=True, valid_for=valid_for))


def _live(reply: bytes, validity: Validity) -> Live:
    body = parse(reply)
    revisions = {revision for first, last in body["runs"] for revision in range(first, last + 1)}
    return Live(revisions, (body["owner_id"], body["era"]), validity)
