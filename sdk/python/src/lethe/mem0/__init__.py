"""mem0 with its memories, entities, history and recent messages in Lethe. It needs the extra "mem0"."""

from ._memory import LetheMemory

__all__ = ["LetheMemory"]
