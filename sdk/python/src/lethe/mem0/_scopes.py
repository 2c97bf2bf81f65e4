"""Erases all that mem0 has saved under some ids: memories with their history, entities and messages."""

from mem0.memory.main import _build_session_scope

from .._guard.notes import Labels
from .._json import Json
from .._operations import EraseKey, Get, List
from .._results import Memory
from .._user.handles import User
from .._user.reading import MOST, Wanted, read_whole


def erase_scope(user: User, root: Labels, ids: Json) -> None:
    """An owner that is named as the user_id, and has no other, takes one erase. Any other may be shared."""
    work, wanted = user._work, _parts(_build_session_scope(ids))
    records = _records(user, root)
    if ids == {"user_id": user.owner} and all(wanted <= _scope_of(each, root) for each in records):
        work.run(work.erase_namespace(root), writes=True)
        return
    # An add may draw a memory from those that are about to go, so this ends only once it finds none.
    while erases := [EraseKey(each.namespace, each.key) for each in records if wanted <= _scope_of(each, root)]:
        for at in range(0, len(erases), MOST):
            user.batch(erases[at : at + MOST])
        records = _records(user, root)


def _records(user: User, root: Labels) -> list[Memory]:
    """The history is left out, since it goes with its memories. The handle holds none of them."""
    work = user._work
    lists = [Wanted(List((*root, kind))) for kind in ("memories", "entities", "messages")]
    plan = read_whole(work.client, work.owner, Get(root, "-"), lists, lambda snapshot: snapshot.lists)
    return [record for each in work.run(plan, writes=False) for record in each]


def _scope_of(record: Memory, root: Labels) -> set[str]:
    is_message = record.namespace[len(root)] == "messages"
    return _parts(record.namespace[-1] if is_message else _build_session_scope(record.value))


def _parts(scope: str) -> set[str]:
    """Of a text such as "run_id=1&user_id=ana"."""
    return set(scope.split("&"))
