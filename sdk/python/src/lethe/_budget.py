"""What a client may send while it is being refused. journal/retry-budgets.md has the rule, which all clients share."""

from collections.abc import Hashable, Sequence
from dataclasses import dataclass

from ._errors import OverloadedError

_FULL = 32.0  # attempts
_EARNED = 1.1  # by an attempt that is not refused, so ten of them pay for one that is
_PACE = 0.02  # seconds between the attempts that have nothing to pay with
_ROUNDING = 1e-6  # or a sum of paces could overshoot the last place
_LINE = 64 * _PACE + _ROUNDING  # so many callers that wait for their answers always find a place
_FLOODED_LINE = 5 * _PACE + _ROUNDING  # in a flood that line would never shrink, and would only make every call late
_MEMORY = 1.0  # seconds after which a refusal is forgotten


@dataclass(slots=True)
class _Account:
    scope: str | None
    until: float = 0.0
    balance: float = _FULL
    last_place: float = 0.0
    flooded_until: float = 0.0


class Budget:
    """Holds an account for each party that was refused lately. A race between threads only miscounts by one."""

    def __init__(self) -> None:
        self._accounts: dict[Hashable, _Account] = {}
        self._tidy_at = 0.0
        self.in_use = False  # while no refusal is remembered, calls need not ask

    def take(self, parties: Sequence[Hashable], now: float, patience: float, *, overtaken: bool) -> float:
        """Pays for an attempt, or gives the seconds until its place in line. An overtaken call gets neither."""
        for account in self._open(parties, now):
            sheds = account.scope != "rate"  # under a key's rate the server has room, so that would relieve nobody
            if account.balance >= 1 and not (sheds and overtaken):
                account.balance -= 1
                continue
            wait = max(account.last_place + _PACE - now, 0)
            if full := sheds and (overtaken or wait > (_FLOODED_LINE if now < account.flooded_until else _LINE)):
                account.flooded_until = now + _MEMORY
            if not sheds:
                wait = min(wait, _LINE)
            if full or wait >= patience:
                error = OverloadedError("this client's calls are being refused, so it has not sent this one; slow down")
                error.scope, error.retry_after = account.scope, wait
                raise error
            account.last_place = now + wait
            return wait
        return 0

    def served(self, parties: Sequence[Hashable], now: float) -> None:
        for account in self._open(parties, now):
            account.balance += _EARNED

    def refused(self, party: Hashable, scope: str | None, now: float) -> None:
        [account] = self._open([party], now) or [_Account(scope)]
        account.scope, account.until, account.balance = scope, now + _MEMORY, min(account.balance, _FULL)
        self._accounts[party], self.in_use = account, True

    def _open(self, parties: Sequence[Hashable], now: float) -> list[_Account]:
        if not self._accounts:
            return []
        if now >= self._tidy_at:
            self._tidy_at = now + _MEMORY
            self._accounts = {party: each for party, each in self._accounts.copy().items() if now < each.until}
            self.in_use = bool(self._accounts)
        return [account for account in map(self._accounts.get, parties) if account and now < account.until]
