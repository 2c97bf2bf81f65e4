"""Requests that are within every limit on their size, but take too much work."""

from harness import Cluster, record
from verdict import open_bug, promise


@open_bug
def test_a_batch_of_reads_that_would_take_minutes_is_refused_at_once() -> None:
    c, value = Cluster(shards=1), {f"field{n}": n for n in range(60)}
    c.put_all("ana", (record(f"notes/{n}", value) for n in range(10_000)), at_once=1000)
    lists = [{"list": {"filter": {"$or": [{f"absent{i}": n} for i in range(40)]}}} for n in range(1000)]
    reply = c.attempt("/v1/memories/batch", {"owner": "ana", "operations": lists}, headers={"Lethe-Timeout-Ms": 5000})
    assert reply.code == "too_large" or reply.may_pass, reply
    promise(reply.code == "too_large", f"the batch gets {reply.code}, which invites a retry")
