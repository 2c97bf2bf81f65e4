"""Takes the options of LangGraph's own stores. Each is honoured, changes no answer here, or is refused by its name."""

from collections.abc import Mapping, Sequence
from typing import Any, Literal

_TTL = {"default_ttl", "refresh_on_read"}
_INDEX = {"embed", "fields", "distance_type"}
# Nothing expired is shown, an embedding tells its own size, and every search is exact.
_TTL_WITHOUT_EFFECT = {"omit_expired", "sweep_interval_minutes"}
_INDEX_WITHOUT_EFFECT = {"dims", "ann_index_config"}


def check_options(ttl: Mapping[str, Any], index: Mapping[str, Any]) -> None:
    _refuse_others("ttl", ttl, _TTL | _TTL_WITHOUT_EFFECT)
    _refuse_others("index", index, _INDEX | _INDEX_WITHOUT_EFFECT)
    if (distance := index.get("distance_type") or "cosine") != "cosine":
        raise ValueError(f'index has the distance_type {distance!r}, but Lethe ranks by "cosine" only')


def _refuse_others(name: str, options: Mapping[str, Any], known: set[str]) -> None:
    for option in options:
        if option not in known and not option.startswith("__"):  # LangGraph's stores keep their own notes there
            raise ValueError(f"{name} has the unknown option {option!r}; its options are {', '.join(sorted(known))}")


def paths(fields: str | Sequence[str]) -> Sequence[str]:
    return [fields] if isinstance(fields, str) else fields


def indexes_all(fields: Literal[False] | Sequence[str] | None, value: Mapping[str, Any]) -> bool:
    """Says whether an item is indexed by a store that has no index of its own, and so takes all text or none."""
    if not fields:
        return fields is None
    if (field := left_out(paths(fields), value)) is not None:
        raise ValueError(
            f"index leaves out the field {field!r}, but a store without an index searches all of an item's text"
            ' or none; give ["$"] or False, or give the store an index'
        )
    return True


def left_out(named: Sequence[str], value: Mapping[str, Any]) -> str | None:
    """Gives a field that may hold text, and is not among those named."""
    with_text = (field for field, content in value.items() if not isinstance(content, int | float | None))
    return None if "$" in named else next((field for field in with_text if field not in named), None)
