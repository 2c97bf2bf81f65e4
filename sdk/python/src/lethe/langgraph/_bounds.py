"""Refuses a LangGraph that is too new, since pip heeds an extra's bounds only while it installs that extra."""

from importlib import metadata

# The guard wraps their inner methods. Where those have moved, it could miss a run in silence.
TOO_NEW = {"langgraph": 2, "langgraph-checkpoint": 5, "langchain-core": 2}


def _check(name: str, bound: int) -> None:
    try:
        version = metadata.version(name)
    except metadata.PackageNotFoundError:
        return  # the store works without langgraph itself
    major = version.partition(".")[0]
    if major.isdigit() and int(major) >= bound:
        raise ImportError(f"lethe.langgraph does not know {name} {version}; install '{name}<{bound}', or a newer lethe")


for _name, _bound in TOO_NEW.items():
    _check(_name, _bound)
