import json

from langgraph.graph import START, MessagesState, StateGraph
from lethe.langgraph import LetheSaver

from harness import Cluster, Json, end, name, spawn

HEAD = "checkpoints/trip/heads/root/1"
ERASE: Json = {"owner": "ana", "scope": "key", **name(HEAD)}


def test_a_gateway_that_has_had_no_lease_erases_no_part() -> None:
    c = Cluster()
    c.put("ana", HEAD)
    end(c.gateway)
    c.gateway = spawn("successor", [c.binary, "gateway", f"--listen=127.0.0.1:{c.port}", f"--nodes={c.seeds}"])
    refused = c.insist("/v1/erase", ERASE)
    assert refused.code == "invalid_request"
    assert "`part`" in refused.body["error"]["message"]
    assert c.get("ana", HEAD)
    c.call("/v1/erase", {**ERASE, "part": True})
    assert not c.get("ana", HEAD)


def use_tool(c: Cluster, tool: str, arguments: Json) -> str:
    message = {"jsonrpc": "2.0", "id": 1, "method": "tools/call", "params": {"name": tool, "arguments": arguments}}
    headers = {
        "Lethe-Owner": "ana",
        "Content-Type": "application/json",
        "Accept": "application/json, text/event-stream",
    }
    return str(c.attempt("/mcp", message, headers=headers).body["result"]["content"][0]["text"])


def test_mcp_tells_a_memory_from_the_records_of_a_conversation() -> None:
    c, mine = Cluster(), "checkpoints/game/values/level"
    saver = LetheSaver(c.url, owner="{owner}/*", ttl={"default_ttl": 60})
    builder = StateGraph(MessagesState).add_node("echo", lambda state: state).add_edge(START, "echo")
    builder.compile(checkpointer=saver).invoke({"messages": []}, {"configurable": {"thread_id": "ana/trip"}})
    records = list(saver.client.all("ana"))
    assert records
    c.put("ana", mine, {"text": "the dragon"})

    assert [each["key"] for each in json.loads(use_tool(c, "list_memories", {}))["memories"]] == ["level"]
    for each in records:
        for tool in "get_memory", "forget_memory":
            assert "inner records" in use_tool(c, tool, {"namespace": each.namespace, "key": each.key})
    assert "the dragon" in use_tool(c, "get_memory", name(mine))
    assert "receipt" in use_tool(c, "forget_memory", name(mine))
    assert c.keys("ana") == sorted(each.key for each in records)
