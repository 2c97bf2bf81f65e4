"""A thread's id is labels joined by "/". A label's own "/" must be escaped, or it would give another owner."""

from .. import _calls
from .._client import Lethe
from .._errors import ConflictError, ForbiddenError, InvalidRequestError
from .._session import Plan
from ._templates import Labels

_SLASH = "{slash}"  # ids that programs already use have percent signs and backslashes, and must keep their owners
ANY_MORE = "/**"


def thread_id(*labels: str) -> str:
    """Builds a thread's id for LetheSaver from labels that may have a "/", as in thread_id(user, "trip")."""
    if any(_SLASH in label for label in labels):
        raise InvalidRequestError(f'a label of a thread\'s id cannot have "{_SLASH}", which stands for a "/"')
    return "/".join(map(escaped, labels))


def escaped(label: str) -> str:
    return label.replace("/", _SLASH)


def unescaped(label: str) -> str:
    return label.replace(_SLASH, "/")


def check_length(id: str, template: str) -> None:
    """Labels beyond the template's may be the rest of the owner, whose erase would then miss the thread."""
    if not template.endswith(ANY_MORE) and id.count("/") > template.count("/"):
        raise InvalidRequestError(
            f'the thread id {id!r} has more labels than "{template}", so a "/" may have cut its owner short;'
            f' build it with lethe.langgraph.thread_id, or end the template with "{ANY_MORE}" if no owner has a "/"'
        )


def check_no_namesake(client: Lethe, owner: str, namespace: Labels) -> Plan[None]:
    """Store version 6 knew no escape, so it kept this id's thread with an owner whose name has that text."""
    namesake = escaped(owner)
    if namesake == owner:
        return
    try:
        page = yield from _calls.list_page(client, namesake, namespace, limit=1)
    except ForbiddenError:  # this key cannot have saved it
        return
    if page.memories:
        raise ConflictError(
            f'this thread is stored with the owner {namesake!r}, but in an id "{_SLASH}" now stands for a "/";'
            f" rename that owner to {owner!r} by a re-key"
        )
