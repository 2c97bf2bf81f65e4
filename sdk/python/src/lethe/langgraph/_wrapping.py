"""Puts code around the methods of others."""

import functools
import inspect
from collections.abc import Callable
from types import FunctionType, MethodType
from typing import Any

Method = Callable[..., Any]


def wrap(kind: object, wrapper: Callable[[Method], Method], *names: str) -> None:
    for name in names:
        method = getattr(kind, name)
        wrapped = wrapper(method)
        is_disguised = _generates(method) and not _generates(wrapped)
        setattr(kind, name, _EagerGenerator(method, wrapped) if is_disguised else wrapped)


def _generates(method: Method) -> bool:
    return inspect.isgeneratorfunction(method) or inspect.isasyncgenfunction(method)


class _EagerGenerator:
    """Runs code at its call, and still passes for a generator function. LangChain, pydantic and mocks ask."""

    def __init__(self, method: Method, wrapped: Method) -> None:
        functools.update_wrapper(self, method)
        self._method, self._wrapped = method, wrapped

    @property  # type: ignore[misc]
    def __class__(self) -> type:
        return FunctionType

    def __getattr__(self, name: str) -> Any:
        return getattr(self._method, name)

    def __reduce__(self) -> str:
        return self._method.__qualname__

    def __call__(self, /, *args: Any, **kwargs: Any) -> Any:
        return self._wrapped(*args, **kwargs)

    def __get__(self, instance: object, _: type | None = None) -> Method:
        return self if instance is None else MethodType(self, instance)
