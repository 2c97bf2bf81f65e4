"""A raise of the store floor that stops the nodes of the last release."""

from harness import Cluster, binary, end, until
from verdict import promise


def test_an_old_control_leader_evicts_nobody_amid_a_drain() -> None:
    c = Cluster(nodes=4, shards=1, version=7)
    c.binary = binary()

    def upgrade(node: int) -> None:
        end(c.nodes[node])
        c.start_node(node)
        until(lambda: c.node_status(node)["store_version"] == 8)

    upgrade(2)
    upgrade(3)
    end(c.gateway)
    c.start_gateway()
    end(c.nodes[4])  # so the drain lasts
    until(lambda: not c.node_status(4)["up"])
    c.cli("node", "drain", "2", "--no-wait")
    until(lambda: c.node_status(1)["control_leader"])
    call = {"fleet": "store", "version": 8, "evict": True}
    promise(c.insist("/v1/admin/floor/raise", call).code == "conflict", "it may stop a group that moves onto node 4")

    upgrade(1)
    until(lambda: c.admin("floor/raise", **call)["state"] == "raised")
