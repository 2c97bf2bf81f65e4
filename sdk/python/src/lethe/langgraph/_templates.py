"""Maps LangGraph's namespaces to owners and Lethe's namespaces, as the gateway's store routes do.

Under "memories/{owner}", ("memories", "ana", "facts") is ana's ("memories", "{owner}", "facts"). So one policy or
migration covers every user, and an owner can be renamed. Under "memories/{tenant}/{user}", ("memories", "acme", "42")
belongs to "acme:42" and is stored as it is, since an erase or a policy that spelled it out would miss placeholders.
"""

import re
from collections.abc import Sequence

from .._errors import InvalidRequestError

OWNER = "{owner}"
_ANY = "{any}"
_JOINT = ":"  # between the parts of an owner

Labels = tuple[str, ...]
Scope = tuple[str, Labels]  # an owner, and a namespace in Lethe
_Places = tuple[int, ...]  # of the owner's label, or of its parts


class _Template:
    def __init__(self, text: str) -> None:
        labels = text.split("/")
        self.places = tuple(i for i, label in enumerate(labels) if label != _ANY and re.fullmatch(r"\{\w+\}", label))
        if "" in labels or not self.places or (OWNER in labels) != (len(self.places) == 1):
            raise ValueError(
                f'the template "{text}" must have the label {OWNER} once, as in "memories/{OWNER}",'
                ' or else its parts, as in "memories/{tenant}/{user}"'
            )
        if "*" in labels[: self.places[-1]]:
            raise ValueError(
                f'the template "{text}" gives one owner to namespaces that differ at the *, so an erase takes them all.'
                f" Write {_ANY} for the * if that is meant, which also finds what is stored."
                ' To keep them apart, name the parts of the owner, as in "memories/{tenant}/{user}"'
            )
        self._length = len(labels)
        self._fixed = [
            (i, label) for i, label in enumerate(labels) if i not in self.places and label not in (_ANY, "*")
        ]

    def fits(self, labels: Sequence[str]) -> bool:
        return len(labels) >= self._length and self.may_fit(labels)

    def may_fit(self, labels: Sequence[str], wildcards: bool = False) -> bool:
        for i, want in self._fixed:
            if i < len(labels) and labels[i] != want and not (wildcards and labels[i] == "*"):
                return False
        return True


class Templates:
    """Patterns such as "memories/{owner}", in which "{any}" is any one label. The first that fits wins."""

    def __init__(self, templates: str | Sequence[str]) -> None:
        self.texts = (templates,) if isinstance(templates, str) else tuple(templates)
        self._templates = [_Template(text) for text in self.texts]
        if not self._templates:
            raise ValueError('owner must be one or more templates, such as "memories/{owner}"')

    def stored(self, namespace: Sequence[str]) -> Scope:
        for template in self._templates:
            if template.fits(namespace):
                return _owner(namespace, template.places), _stored(namespace, template.places)
        raise self.no_owner(namespace)

    def shown(self, owner: str, stored: Labels) -> Labels:
        """Undoes stored, also for a namespace that max_depth has cut short."""
        for template in self._templates:
            place = template.places[0]
            if len(template.places) == 1 and stored[place : place + 1] == (OWNER,) and template.may_fit(stored):
                return _with(stored, place, owner)
        return stored

    def scope(self, prefix: Sequence[str], *, wildcards: bool) -> Scope | None:
        """Gives where all that begins with prefix lies, if that is with one owner."""
        if not wildcards and (first := self._templates[0]).fits(prefix):
            return _owner(prefix, first.places), _stored(prefix, first.places)
        places, *others = self._places(prefix, wildcards) or [(len(prefix),)]
        if others or any(_is_open(prefix, place, wildcards) for place in places):
            return None
        return _owner(prefix, places), _stored(prefix, places)

    def scopes_of(self, owner: str, prefix: Sequence[str], *, wildcards: bool) -> set[Scope]:
        """Gives where one owner may have something that begins with prefix."""
        return {
            (owner, _stored(prefix, places))
            for places in self._places(prefix, wildcards)
            if len(parts := owner.split(_JOINT, len(places) - 1)) == len(places)
            and all(_is_open(prefix, i, wildcards) or prefix[i] == part for i, part in zip(places, parts, strict=True))
        }

    def no_owner(self, namespace: Sequence[str]) -> InvalidRequestError:
        return InvalidRequestError(
            f"the namespace {tuple(namespace)} names no single owner; it must begin as {' or '.join(self.texts)} does"
        )

    def _places(self, prefix: Sequence[str], wildcards: bool) -> set[_Places]:
        """Gives the places that the owner can have in a namespace that begins with prefix."""
        places = set()
        for template in self._templates:
            if template.may_fit(prefix, wildcards):
                places.add(template.places)
                if template.fits(prefix):
                    break  # it leaves none to the others
        return places


def _is_open(prefix: Sequence[str], place: int, wildcards: bool) -> bool:
    return place >= len(prefix) or (wildcards and prefix[place] == "*")


def _owner(labels: Sequence[str], places: _Places) -> str:
    if len(places) == 1 and isinstance(owner := labels[places[0]], str):
        return owner
    if any(_JOINT in labels[place] for place in places[:-1]):
        raise InvalidRequestError(
            f'in {tuple(labels)}, only the last part of the owner may have a "{_JOINT}", which joins the parts'
        )
    return _JOINT.join(labels[place] for place in places)


def _stored(labels: Sequence[str], places: _Places) -> Labels:
    return _with(labels, places[0], OWNER) if len(places) == 1 else tuple(labels)


def _with(labels: Sequence[str], place: int, label: str) -> Labels:
    return (*labels[:place], label, *labels[place + 1 :]) if place < len(labels) else tuple(labels)
