"""From mem0's filters to Lethe's."""

import re
from collections.abc import Mapping
from datetime import date
from typing import Any

from .._json import Json

_DATE = re.compile(r"\d{4}-\d\d-\d\d([T ]\d\d:\d\d(:\d\d(\.\d+)?)?(Z|[+-]\d\d:?\d\d)?)?")


def filter_of(filters: Mapping[str, Any] | None) -> Json:
    """A search hands its store "$or" and "$not", but get_all passes on what its caller wrote."""
    conditions: list[Json] = []
    for field, wanted in (filters or {}).items():
        if field == "AND":
            conditions += map(filter_of, wanted)
        elif field in ("OR", "$or"):
            conditions.append({"$or": [*map(filter_of, wanted)]})
        elif field in ("NOT", "$not"):
            conditions.append({"$not": {"$or": [*map(filter_of, wanted)]}})
        else:
            conditions.append({field: _test_of(wanted)})
    merged = {field: test for each in conditions for field, test in each.items()}
    if len(merged) == sum(map(len, conditions)):
        return merged
    return {"$not": {"$or": [{"$not": each} for each in conditions]}}  # an object can name a field only once


def _test_of(wanted: Any) -> Any:
    if wanted == "*":
        return {"$exists": True}
    if isinstance(wanted, Mapping):
        return {"$" + operator: _operand_of(operator, operand) for operator, operand in wanted.items()}
    return {"$in": wanted} if isinstance(wanted, list) else wanted


def _operand_of(operator: str, operand: Any) -> Any:
    """As in mem0's default store, a bound that looks like a date compares as one, in UTC unless it has a zone."""
    is_date = isinstance(operand, date) or (isinstance(operand, str) and _DATE.fullmatch(operand))
    return {"$date": operand} if is_date and operator in ("gt", "gte", "lt", "lte") else operand
