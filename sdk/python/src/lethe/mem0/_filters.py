"""From mem0's filters to Lethe's."""

import re
import sys
from collections.abc import Iterator, Mapping, Sequence
from datetime import date
from typing import Any

from .._json import Json

_DATE = re.compile(r"\d{4}-\d\d-\d\d([T ]\d\d:\d\d(:\d\d(\.\d+)?)?(Z|[+-]\d\d:?\d\d)?)?")
_BOUNDS = ("gt", "gte", "lt", "lte")
_IDS = ("user_id", "agent_id", "run_id")
_JOINS = ("AND", "OR", "$or", "NOT", "$not")


def filter_of(filters: Mapping[str, Any]) -> Json:
    """A search hands its store "$or" and "$not", but get_all passes on what its caller wrote."""
    conditions: list[Json] = []
    for field, wanted in filters.items():
        if field == "AND":
            conditions += map(filter_of, wanted)
        elif field in ("OR", "$or"):
            conditions.append({"$or": [*map(filter_of, wanted)]})
        elif field in ("NOT", "$not"):
            conditions.append({"$not": {"$or": [*map(filter_of, wanted)]}})
        elif field in _IDS and isinstance(wanted, str) and wanted != "*":
            conditions.append({field: wanted})  # no id is a list, and this needs no store floor
        else:
            conditions += ({field: test} for test in _tests_of(wanted))
    return all_of(conditions)


def all_of(conditions: Sequence[Json]) -> Json:
    merged = {field: test for each in conditions for field, test in each.items()}
    if len(merged) == sum(map(len, conditions)):
        return merged
    return {"$not": {"$or": [{"$not": each} for each in conditions]}}  # an object can name a field only once


def untranslatable(filters: Mapping[str, Any]) -> Iterator[tuple[Json, str]]:
    """mem0 holds a test against each item of a list. Gives filters for the records where that matters, and advice."""
    for field, wanted in filters.items():
        if field in _JOINS:
            for each in wanted:
                yield from untranslatable(each)
        elif field.startswith("$") or not isinstance(wanted, Mapping):  # the former is a time of the record itself
            continue
        elif any(operator in _BOUNDS for operator in wanted):
            yield _has_list_in(field), f'a bound needs single values, and {field!r} has a list or an object; use "in"'
        elif excluded := [*wanted.get("nin", ()), *(wanted[each] for each in wanted.keys() & {"ne"})]:
            advice = f'"ne" and "nin" need single values, and {field!r} has that one in a list; use "NOT" around "in"'
            yield all_of([_has_list_in(field), {field: {"$in": excluded}}]), advice


def _has_list_in(field: str) -> Json:
    """No filter asks for a type. So this matches what is no string, number, boolean or null, and an object too."""
    plain = [{"$gte": ""}, {"$gte": -sys.float_info.max}, *({"$eq": each} for each in (True, False, None))]
    return {field: {"$exists": True}, "$not": {"$or": [{field: test} for test in plain]}}


def _tests_of(wanted: Any) -> list[Json]:
    """In mem0's default store a list matches if one of its items does, as it does here for "$in"."""
    if wanted == "*":
        return [{"$exists": True}]
    if not isinstance(wanted, Mapping):
        return [{"$in": wanted if isinstance(wanted, list) else [wanted]}]
    tests: list[Json] = []
    others: Json = {}
    for operator, operand in wanted.items():
        if operator == "eq":
            tests.append({"$in": [operand]})
        elif operator in ("ne", "nin"):
            tests.append({"$exists": True, "$nin": [operand] if operator == "ne" else operand})
        else:
            others["$" + operator] = _operand_of(operator, operand)
    return [*tests, others] if others or not tests else tests


def _operand_of(operator: str, operand: Any) -> Any:
    """As in mem0's default store, a bound that looks like a date compares as one, in UTC unless it has a zone."""
    is_date = isinstance(operand, date) or (isinstance(operand, str) and _DATE.fullmatch(operand))
    return {"$date": operand} if is_date and operator in _BOUNDS else operand
