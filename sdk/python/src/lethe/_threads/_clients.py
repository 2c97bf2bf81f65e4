"""The client of a framework's session."""

import functools
import os

from .._client import AsyncLethe, Lethe, Runner


def client_for(given: Lethe | AsyncLethe | str | None) -> Runner:
    """Apps make a session for each request, so those that name no client share one, and its connections."""
    if isinstance(given, Runner):
        return given
    return _shared(given, *map(os.environ.get, ("LETHE_ENDPOINT", "LETHE_API_KEY", "LETHE_TLS")))


@functools.lru_cache
def _shared(endpoint: str | None, *_defaults: str | None) -> Runner:
    return AsyncLethe(endpoint)
