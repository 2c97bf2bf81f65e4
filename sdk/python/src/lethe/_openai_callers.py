"""What the OpenAI Agents SDK's wrappers do not tell the session below them. Only the stack of awaits shows it.

These are inner names of the one release that the extra allows.
"""

import json
import sys
import traceback
from collections.abc import Callable
from contextlib import suppress
from types import FrameType
from typing import Any

_REPLACING = {"_atomic_replace_items", "_replace_underlying_session_items", "_restore_underlying_session_items"}


def compaction() -> FrameType | None:
    """Gives the compaction that is calling, if one is."""
    frames = (frame for frame, _ in traceback.walk_stack(None))
    return next((frame for frame in frames if frame.f_code.co_name == "_run_compaction_locked"), None)


def is_replacing() -> bool:
    """Tells whether a compaction is clearing the session only to add to it."""
    return any(frame.f_code.co_name in _REPLACING for frame, _ in traceback.walk_stack(None))


def decryption() -> Callable[[Any], Any] | None:
    """Gives a function that opens the items of the EncryptedSession that is calling, if one is."""
    module = sys.modules.get("agents.extensions.memory.encrypt_session")  # it needs an extra of the SDK
    if module is None:
        return None
    frames = (frame for frame, _ in traceback.walk_stack(None) if frame.f_globals is vars(module))
    cipher = next((frame.f_locals["self"].cipher for frame in frames), None)
    if cipher is None:
        return None

    def decrypt(item: Any) -> Any:
        """Opens it however old it is, since an approval may take longer than that session's ttl."""
        if module._is_encrypted_envelope(item):
            with suppress(module.InvalidToken, ValueError):
                return json.loads(cipher.decrypt(item["payload"]))
        return item

    return decrypt
