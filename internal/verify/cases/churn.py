"""Puts and erases from Python up to the moment of a loss, and what a repair must keep of them."""

import itertools
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass, field
from datetime import UTC, datetime, timedelta
from typing import Self

from lethe import Lethe, LetheError

from harness import until
from zones import GATEWAY, ZonedCluster

OWNERS, THREADS = 96, 8
SPACE = ["churn"]
IN_TRANSIT = timedelta(milliseconds=1)  # logged times have no two alike, and so may run a little ahead


@dataclass
class Owner:
    name: str
    saved: dict[str, datetime] = field(default_factory=dict)  # when each was confirmed, unless an erase was sent
    erased: set[str] = field(default_factory=set)  # and confirmed


class Churn:
    def __init__(self, cluster: ZonedCluster) -> None:
        self._client = Lethe(GATEWAY, api_key=cluster.env["LETHE_API_KEY"], ca=cluster.env["LETHE_TLS"], timeout=2)
        self._owners = [Owner(f"churn-{i}") for i in range(OWNERS)]
        self._stop = threading.Event()
        self._threads = [threading.Thread(target=self._work, args=[self._owners[i::THREADS]]) for i in range(THREADS)]

    def __enter__(self) -> Self:
        for thread in self._threads:
            thread.start()
        return self

    def __exit__(self, *_: object) -> None:
        self._stop.set()
        for thread in self._threads:
            thread.join()

    def _work(self, owners: list[Owner]) -> None:
        for turn, owner in enumerate(itertools.cycle(owners)):
            if self._stop.is_set():
                return
            with suppress(LetheError):
                for key in f"a{turn}", f"b{turn}":
                    self._client.put(owner.name, SPACE, key, {"turn": turn}, ttl=3600)
                    owner.saved[key] = datetime.now(UTC)
                oldest = next(iter(owner.saved))
                del owner.saved[oldest]
                self._client.erase_key(owner.name, SPACE, oldest)
                owner.erased.add(oldest)

    def _serves(self, owner: Owner) -> bool:
        with suppress(LetheError):
            self._client.put(owner.name, SPACE, "after", {}, ttl=3600)
            return self._client.get(owner.name, SPACE, "after").memory is not None
        return False

    def await_service(self) -> None:
        """Returns once every owner has had a put and a get."""
        with ThreadPoolExecutor(THREADS) as pool:
            list(pool.map(lambda owner: until(lambda: self._serves(owner)), self._owners))

    def check(self, lost_after: datetime) -> str:
        saved = lost = erased = 0
        for owner in self._owners:
            found = {memory.key for memory in self._client.list(owner.name, SPACE, limit=1000).memories}
            assert not found & owner.erased, f"revived: {owner.name} {found & owner.erased}"
            missing = {key: at for key, at in owner.saved.items() if key not in found}
            assert all(at + IN_TRANSIT > lost_after for at in missing.values()), f"lost too early: {missing}"
            saved, lost, erased = saved + len(owner.saved), lost + len(missing), erased + len(owner.erased)
        return f"0 of {erased} erases are undone; {lost} of {saved} puts are lost, none before the reported time"
