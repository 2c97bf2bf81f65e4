"""Session and memory services for Google's Agent Development Kit. They need the extra "adk"."""

from ._memory import LetheMemoryService
from ._sessions import LetheSessionService

__all__ = ["LetheMemoryService", "LetheSessionService"]
