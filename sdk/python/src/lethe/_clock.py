"""Time that runs on while the process, or its whole machine, stands still."""

import sys
import time
from dataclasses import dataclass
from functools import partial

MAX_VALIDITY = 0.75
"""The longest that a reply can be relied on, in seconds."""

# time.monotonic stops during a suspend on Linux and macOS.
if sys.platform == "linux":
    elapsed = partial(time.clock_gettime, time.CLOCK_BOOTTIME)
elif sys.platform == "darwin":
    elapsed = partial(time.clock_gettime, time.CLOCK_MONOTONIC_RAW)
else:
    elapsed = time.monotonic


@dataclass(frozen=True, slots=True)
class Validity:
    """How long a read can be relied on. No erase of what it holds is acknowledged sooner."""

    until: float

    @property
    def lapsed(self) -> bool:
        """If you work on a result before you pass it on, check this last, and read again if it is true."""
        return elapsed() >= self.until
