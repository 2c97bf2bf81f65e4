"""Maps LangGraph's namespaces to owners and Lethe's namespaces, as the gateway's store routes do.

Under "memories/{owner}", ("memories", "ana", "facts") is ana's ("memories", "{owner}", "facts"). So one policy or
migration covers every user, and an owner can be renamed.
"""

from collections.abc import Sequence

from .._errors import InvalidRequestError

OWNER = "{owner}"

Labels = tuple[str, ...]
Scope = tuple[str, Labels]  # an owner, and a namespace in Lethe


class Templates:
    """Patterns such as "memories/{owner}", in which "*" is any one label. The first that fits wins."""

    def __init__(self, templates: str | Sequence[str]) -> None:
        self._texts = [templates] if isinstance(templates, str) else list(templates)
        self._templates = [text.split("/") for text in self._texts]
        if not self._templates or any(labels.count(OWNER) != 1 or "" in labels for labels in self._templates):
            raise ValueError('owner must be templates that have the label {owner} once, such as "memories/{owner}"')

    def stored(self, namespace: Sequence[str]) -> Scope:
        for template in self._templates:
            if len(namespace) >= len(template) and _may_fit(template, namespace):
                place = template.index(OWNER)
                return namespace[place], _with(namespace, place, OWNER)
        raise self.no_owner(namespace)

    def shown(self, owner: str, stored: Labels) -> Labels:
        """Undoes stored, also for a namespace that max_depth has cut short."""
        for template in self._templates:
            place = template.index(OWNER)
            if stored[place : place + 1] == (OWNER,) and _may_fit(template, stored):
                return _with(stored, place, owner)
        return stored

    def scope(self, prefix: Sequence[str], *, wildcards: bool) -> Scope | None:
        """Gives where all that begins with prefix lies, if that is with one owner."""
        place, *others = self._places(prefix, wildcards) or [len(prefix)]
        if others or place >= len(prefix) or (wildcards and prefix[place] == "*"):
            return None
        return prefix[place], _with(prefix, place, OWNER)

    def scopes_of(self, owner: str, prefix: Sequence[str], *, wildcards: bool) -> set[Scope]:
        """Gives where one owner may have something that begins with prefix."""
        return {
            (owner, _with(prefix, place, OWNER))
            for place in self._places(prefix, wildcards)
            if place >= len(prefix) or prefix[place] == owner or (wildcards and prefix[place] == "*")
        }

    def no_owner(self, namespace: Sequence[str]) -> InvalidRequestError:
        return InvalidRequestError(
            f"the namespace {tuple(namespace)} names no single owner; it must begin as {' or '.join(self._texts)} does"
        )

    def _places(self, prefix: Sequence[str], wildcards: bool) -> set[int]:
        """Gives the places that the owner can have in a namespace that begins with prefix."""
        places = set()
        for template in self._templates:
            if _may_fit(template, prefix, wildcards):
                places.add(template.index(OWNER))
                if len(prefix) >= len(template) and _may_fit(template, prefix):
                    break  # it leaves none to the others
        return places


def _may_fit(template: Sequence[str], labels: Sequence[str], wildcards: bool = False) -> bool:
    pairs = zip(template, labels, strict=False)
    return all(want in (OWNER, "*", label) or (wildcards and label == "*") for want, label in pairs)


def _with(labels: Sequence[str], place: int, label: str) -> Labels:
    return tuple(label if i == place else old for i, old in enumerate(labels))
