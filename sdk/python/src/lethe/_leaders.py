"""Which of a client's gateways runs inside the node that leads an owner. Any gateway answers, but that one soonest.

Such a gateway says in each reply which node it is, and which one leads. No address is ever taken from a reply.
"""

from ._clock import elapsed

_OWNERS = 1 << 14  # in each of two generations
_SHUNNED_FOR = 20  # times as long as a failed attempt took, so a gateway out of reach costs a twentieth of the time


class Leaders:
    """A race between threads costs a call one hop at most."""

    def __init__(self, gateways: int) -> None:
        self._recent: dict[str, str] = {}  # the node by owner
        self._earlier: dict[str, str] = {}
        self._gateways: dict[str, int] = {}  # by node
        self._strangers = set(range(gateways))  # which have not answered yet
        self._shunned_until = [0.0] * gateways

    def gateway_for(self, owner: str) -> int | None:
        if (node := self._recent.get(owner) or self._earlier.get(owner)) is None:
            return None
        known = self._gateways.get(node)
        if known is not None and not self._shunned_until[known]:
            return known
        for gateway in self._strangers.copy() if known is None else (known,):
            if not (until := self._shunned_until[gateway]) or elapsed() >= until:
                return gateway
        return None

    def answered(self, gateway: int, owner: str, route: str | None) -> None:
        self._strangers.discard(gateway)
        if route:
            own, _, leader = route.partition(" ")
            if len(self._recent) >= _OWNERS:
                self._recent, self._earlier = {}, self._recent
            self._gateways[own], self._recent[owner] = gateway, leader or own

    def failed(self, gateway: int, took: float) -> None:
        self._shunned_until[gateway] = elapsed() + max(_SHUNNED_FOR * took, 1)
