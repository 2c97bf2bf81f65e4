"""Erases all that mem0 has saved under some ids: memories with their history, entities and messages."""

from mem0.memory.main import _build_session_scope

from .._guard.notes import Labels
from .._json import Json
from .._operations import EraseKey, Get, List
from .._results import Memory
from .._user.handles import User
from .._user.reading import MOST, Wanted, read_whole

_KINDS = "history", "memories", "entities", "messages"  # in this order, a row of history is older than the next list


def erase_scope(user: User, root: Labels, ids: Json) -> None:
    """Goes by keys, since an erase of the namespace would take what another user_id saves just then.

    An add may draw a memory from those that are about to go, so this ends only once it finds none.
    """
    while erases := [EraseKey(each.namespace, each.key) for each in _records_of(user, root, ids)]:
        for at in range(0, len(erases), MOST):
            user.batch(erases[at : at + MOST])


def _records_of(user: User, root: Labels, ids: Json) -> list[Memory]:
    """History goes with its memory. What has outlived its memory shows no ids, and no call can read it, so it goes."""
    history, memories, entities, messages = (_read(user, (*root, kind)) for kind in _KINDS)
    wanted, live = _parts(_build_session_scope(ids)), {each.key for each in memories}
    in_scope = [each for each in (*memories, *entities, *messages) if wanted <= _scope_of(each, root)]
    return [*in_scope, *(row for row in history if row.namespace[-1] not in live)]


def _read(user: User, namespace: Labels) -> list[Memory]:
    """The handle holds none of them."""
    work, wanted = user._work, Wanted(List(namespace, order="key"))
    plan = read_whole(work.client, work.owner, Get(namespace, "-"), [wanted], lambda snapshot: snapshot.lists[0])
    return work.run(plan, writes=False)


def _scope_of(record: Memory, root: Labels) -> set[str]:
    is_message = record.namespace[len(root)] == "messages"
    return _parts(record.namespace[-1] if is_message else _build_session_scope(record.value))


def _parts(scope: str) -> set[str]:
    """Of a text such as "run_id=1&user_id=ana"."""
    return set(scope.split("&"))
