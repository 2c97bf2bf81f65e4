"""What a run keeps in a config for its own parts. None of it reaches a caller, or another server.

LangGraph takes the keys with its own prefix out of each config that it streams, and RemoteGraph sends only plain data.
"""

from collections.abc import Mapping
from dataclasses import dataclass
from typing import Any, cast

from langchain_core.runnables import RunnableConfig


@dataclass(frozen=True)
class _Opaque:
    value: Any


class PrivateKey:
    def __init__(self, name: str) -> None:
        self._key = f"__pregel_lethe_{name}"

    def get(self, configurable: Mapping[str, Any] | None) -> Any:
        held = (configurable or {}).get(self._key)
        return held.value if isinstance(held, _Opaque) else None

    def added_to(self, config: RunnableConfig, value: object) -> RunnableConfig:
        """Gives a copy, since the caller may use its own again."""
        configurable = {**(config.get("configurable") or {}), self._key: _Opaque(value)}
        return cast(RunnableConfig, {**config, "configurable": configurable})
