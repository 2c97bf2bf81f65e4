"""JSON. The standard library is the judge: it refuses what JSON cannot hold, and reads all that it can."""

import json
import marshal
from collections.abc import Mapping
from decimal import Decimal
from typing import Any

import msgspec

from ._errors import InvalidRequestError, TooLargeError

Json = dict[str, Any]

_MAX_BODY = 8 << 20


class BodyTooLargeError(TooLargeError):
    """The request as a whole is over the limit, and was not sent."""


def parse(body: bytes) -> Any:
    try:
        return json.loads(body)
    except ValueError:  # which may be for a long integer; to pass parse_int always would slow every reply
        return json.loads(body, parse_int=_integer)


def _integer(digits: str) -> int | Decimal:
    """Python refuses to make an int of over 4,300 digits, which can take longer than a reply is valid."""
    try:
        return int(digits)
    except ValueError:
        return Decimal(digits)


def _plain(value: object) -> Json:
    if isinstance(value, Mapping):
        return dict(value)
    raise TypeError(f"it holds a {type(value).__name__}")


_write = msgspec.json.Encoder().encode
_ENCODER = json.JSONEncoder(ensure_ascii=False, allow_nan=False, separators=(",", ":"), default=_plain)


def _quickly(body: Json) -> bytes | None:
    """msgspec would write NaN as null, and a set as a list. So its work counts only if it reads back the same."""
    try:
        marshal.dumps(body)  # which refuses subclasses: msgspec would overlook the order of an OrderedDict
        data = _write(body)
        return data if msgspec.json.decode(data) == body else None
    except Exception:
        return None


def encode_names(body: Json, *names: Any) -> bytes:
    """Spares a body the reading back if it has only these texts, and integers."""
    try:
        if len("".join(names)) < _MAX_BODY // 16 > len(names):  # the join refuses all but texts
            return _write(body)
    except (TypeError, ValueError):
        pass
    return encode(body)


def encode(body: Json) -> bytes:
    try:
        # A value may have half a surrogate pair, as its escape. In a name the gateway refuses that.
        data = _quickly(body) or _ENCODER.encode(body).encode(errors="backslashreplace")
    except (TypeError, ValueError, RecursionError) as cause:
        raise InvalidRequestError(f"the request cannot be written as JSON: {cause}") from cause
    if len(data) > _MAX_BODY:  # a gateway would hang up on it, which leaves a write in doubt
        raise BodyTooLargeError(f"the request has {len(data)} bytes, and the limit is {_MAX_BODY}; send less at a time")
    return data
