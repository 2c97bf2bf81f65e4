"""What an operator asks when something is slow."""

import pytest

from lethe import NotFoundError, Stats


def test_stats_count_what_lives(lethe, owner):
    lethe.put(owner, ["a"], "k", 123, ttl=60)
    assert lethe.stats(owner) == Stats(memories=1, bytes=4)
    lethe.erase_owner(owner)
    assert lethe.stats(owner) == Stats(memories=0, bytes=0)


def test_each_refusal_has_its_own_request_id(lethe, owner):
    ids = set()
    for _ in range(2):
        with pytest.raises(NotFoundError) as refused:
            lethe.touch(owner, ["a"], "k", ttl=60)
        ids.add(refused.value.request_id)
    assert len(ids - {None}) == 2
