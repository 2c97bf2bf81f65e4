"""Time that runs on while the process, or its whole machine, stands still."""

import sys
import time
from dataclasses import dataclass
from email.utils import parsedate_to_datetime
from functools import lru_cache, partial

MAX_VALIDITY = 0.75
"""The longest that a reply can be relied on, in seconds."""

# time.monotonic stops during a suspend on Linux and macOS.
if sys.platform == "linux":
    elapsed = partial(time.clock_gettime, getattr(time, "CLOCK_BOOTTIME", 7))  # some builds lack the name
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


class ClusterClock:
    """Carries the gateways' time forward on elapsed, since this machine's wall clock may be set at any moment."""

    _origin: float | None = None
    last_date: str | None = None  # to observe it again would tell less than a second more

    @property
    def origin(self) -> float:
        """Their time when elapsed was zero. Until one has answered, the wall clock must do."""
        return time.time() - elapsed() if self._origin is None else self._origin

    def observe(self, date: str | None, sent: float) -> None:
        """Moves only as far as a reply's date, which is cut to seconds, proves it wrong. A slow reply does no harm."""
        if date and (theirs := _timestamp(date)) is not None:
            self.last_date = date
            self._origin = min(max(self.origin, theirs - elapsed()), theirs + 1 - sent)


@lru_cache(maxsize=4)
def _timestamp(date: str) -> float | None:
    try:
        return parsedate_to_datetime(date).timestamp()
    except ValueError:
        return None
