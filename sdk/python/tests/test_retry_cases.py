"""The table that all four clients are tested against. The Go file beside it explains its fields."""

import json
import time
from itertools import pairwise
from pathlib import Path

import pytest

from lethe import LetheError, OverloadedError
from lethe._budget import Budget

TABLE = json.loads((Path(__file__).parents[3] / "internal/verify/retrycases/cases.json").read_text())
CALLS = {
    "get": lambda lethe, owner: lethe.get(owner, [], "k"),
    "put": lambda lethe, owner: lethe.put(owner, [], "k", 1, ttl=60),
    "erase": lambda lethe, owner: lethe.erase_key(owner, [], "k"),
}


def reply_for(answer, forward):
    status, retry_after_ms = answer.get("status"), answer.get("retry_after_ms", 0)
    if status is None:
        return None
    if "code" in answer:
        error = {
            "code": answer["code"],
            "message": "no",
            "scope": answer.get("scope"),
            "retry_after_ms": retry_after_ms,
        }
        return status, {} if answer.get("proxied") else {"Lethe-Direct": "true"}, json.dumps({"error": error}).encode()
    if answer.get("proxied"):
        return status, {"Retry-After": str(retry_after_ms // 1000)}, b"<html>"
    status, headers, body = forward()
    return status, headers | {"Lethe-Valid-For-Ms": "0" if answer.get("lapsed") else "60000"}, body


@pytest.mark.parametrize("case", TABLE["calls"], ids=lambda case: f"{case['call']}: {', then '.join(case['meets'])}")
def test_the_retries_of_all_clients(connect, proxy, owner, case):
    answers, arrivals = [TABLE["answers"][name] for name in case["meets"]], []

    def answer(forward):
        arrivals.append(time.monotonic())
        return reply_for(answers[len(arrivals) - 1], forward)

    proxy.faults = [answer] * len(answers)
    try:
        CALLS[case["call"]](connect(proxy.url), owner)
        end = "ok"
    except LetheError as error:
        end = error.code
    assert (end, len(proxy.seen)) == (case["ends"], len(answers))
    assert len({headers["Idempotency-Key"] for headers, _ in proxy.seen}) == 1
    for (last, following), met in zip(pairwise(arrivals), answers[:-1], strict=True):
        assert following - last >= met.get("retry_after_ms", 0) / 1000


@pytest.mark.parametrize("start", [1.0, 3600.0, 123456.789])
@pytest.mark.parametrize("story", TABLE["budgets"], ids=lambda story: story["name"])
def test_the_budgets_of_all_clients(story, start):
    budget = Budget()

    def take(now):
        try:
            return "in_line" if budget.take(["ana"], now, 60, overtaken=False) else "at_once"
        except OverloadedError:
            return "failed"

    for step in story["steps"]:
        now = start + step["at_ms"] / 1000
        for _ in range(step.get("refused", 0)):
            budget.refused("ana", story["scope"], now)
        for _ in range(step.get("served", 0)):
            budget.served(["ana"], now)
        taken = [take(now) for _ in range(step.get("take", 0))]
        assert (taken.count("at_once"), taken.count("in_line")) == (step.get("at_once", 0), step.get("in_line", 0))
