"""Has the cluster check the templates of a store or a saver once, since others would miss what is stored."""

import json
import math
from typing import TypeVar
from weakref import WeakKeyDictionary

from .._client import Lethe
from .._clock import Validity, elapsed
from .._errors import OverloadedError, UnavailableError
from .._session import Options, Plan

T = TypeVar("T")

_ASK_AGAIN_AFTER = 60  # seconds, if the cluster could not check

# When each list is next to be checked. It is kept by client, since some programs make a store for each request.
_due: WeakKeyDictionary[Lethe, dict[tuple[tuple[str, ...], bool], float]] = WeakKeyDictionary()


class Registration:
    """The check of one store's or saver's templates."""

    def __init__(self, client: Lethe, templates: tuple[str, ...], *, saver: bool = False) -> None:
        self._client = client
        self._name = templates, saver
        self._due = _due.setdefault(client, {})

    def before(self, plan: Plan[T]) -> Plan[T]:
        """Gives the plan, behind a check if one is due."""
        if elapsed() < self._due.get(self._name, -math.inf):
            return plan
        return self._check_before(plan)

    def _check_before(self, plan: Plan[T]) -> Plan[T]:
        has_served = self._name in self._due
        if has_served:  # so that only this call waits
            self._due[self._name] = elapsed() + _ASK_AGAIN_AFTER
        templates, saver = self._name
        body = {"templates": list(templates), "saver": saver}
        try:
            checked = yield from self._client._call("/v1/templates/check", body, _is_checked, Options(new_path=True))
        except (UnavailableError, OverloadedError):
            if not has_served:
                raise
            checked = False
        except Exception:
            self._due.pop(self._name, None)
            raise
        self._due[self._name] = math.inf if checked else elapsed() + _ASK_AGAIN_AFTER
        return (yield from plan)


def _is_checked(reply: bytes, _: Validity) -> bool:
    return bool(json.loads(reply)["checked"])
