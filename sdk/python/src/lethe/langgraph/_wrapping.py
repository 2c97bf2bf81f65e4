"""Puts code around the methods of others."""

import functools
import inspect
from collections.abc import Callable
from types import MethodType
from typing import Any

Method = Callable[..., Any]


def wrap(kind: type, wrapper: Callable[[Method], Method], *names: str) -> None:
    for name in names:
        method = getattr(kind, name)
        wrapped = wrapper(method)
        is_disguised = _generates(method) and not _generates(wrapped)
        setattr(kind, name, _EagerGenerator(method, wrapped) if is_disguised else wrapped)


def _generates(method: Method) -> bool:
    return inspect.isgeneratorfunction(method) or inspect.isasyncgenfunction(method)


class _EagerGenerator:
    """Runs code at its call, and still passes for a generator function. LangChain asks, when it is given a method."""

    def __init__(self, method: Method, wrapped: Method) -> None:
        functools.update_wrapper(self, method)
        self.__code__, self.__defaults__ = method.__code__, method.__defaults__
        self.__kwdefaults__, self._wrapped = method.__kwdefaults__, wrapped

    def __call__(self, /, *args: Any, **kwargs: Any) -> Any:
        return self._wrapped(*args, **kwargs)

    def __get__(self, instance: object, _: type | None = None) -> Method:
        return self if instance is None else MethodType(self, instance)
