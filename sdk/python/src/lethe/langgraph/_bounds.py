"""Refuses a LangGraph that is too new, or too old for the saver. pip heeds an extra's bounds only as it installs it."""

import re
from importlib import metadata

# The guard wraps their inner methods. Where those have moved, it could miss a run in silence.
TOO_NEW = {"langgraph": 2, "langgraph-checkpoint": 5, "langchain-core": 2}

# CI runs the saver's tests on these. The store works with older ones, so the extra allows those.
OLDEST_FOR_SAVER = {"langgraph": "1.3.3", "langgraph-checkpoint": "4.4.2"}


def check_for_saver() -> None:
    """Call it before the saver is imported, which wraps LangGraph's graphs."""
    for name, oldest in OLDEST_FOR_SAVER.items():
        if (version := _installed(name)) and _numbers(version) < _numbers(oldest):
            raise ImportError(f"LetheSaver does not work with {name} {version}; install '{name}>={oldest}'")


def _check_not_too_new() -> None:
    for name, bound in TOO_NEW.items():
        if (version := _installed(name)) and _numbers(version) >= [bound]:
            advice = f"install '{name}<{bound}', or a newer lethe"
            raise ImportError(f"lethe.langgraph does not know {name} {version}; {advice}")


def _installed(name: str) -> str | None:
    try:
        return metadata.version(name)
    except metadata.PackageNotFoundError:
        return None  # the store and the saver work without langgraph itself


def _numbers(version: str) -> list[int]:
    return [int(digits) for digits in re.findall(r"\d+", version)]


_check_not_too_new()
