"""Each kind of client, against a gateway with TLS and API keys."""

import asyncio
import contextlib
import ssl
import subprocess
from types import SimpleNamespace

import httpx
import httpx2
import pytest
from conftest import free_ports
from langchain_core.runnables import RunnableLambda
from langgraph_sdk import get_sync_client
from mcp import Client, StdioServerParameters
from mcp.client.streamable_http import streamable_http_client

from lethe import ForbiddenError, Lethe, Put, StaleEpochError, UnauthenticatedError, UnavailableError
from lethe.langgraph import LetheStore


@pytest.fixture(scope="module")
def secured(tmp_path_factory):
    """A node, a gateway, and a key for the owner ana."""
    directory, port = tmp_path_factory.mktemp("secured"), free_ports(2)
    node, gateway = f"127.0.0.1:{port}", f"127.0.0.1:{port + 1}"

    def run(command):
        return subprocess.check_output(["lethe", *command.split()], cwd=directory, text=True).strip()

    with contextlib.ExitStack() as stack:

        def start(command):
            process = subprocess.Popen(["lethe", *command.split()], cwd=directory)
            stack.callback(process.wait)
            stack.callback(process.kill)

        run("certs .")
        start(f"node --tls=node --id=1 --peers=1={node} --dir=data --witness-dir=.")
        run(f"key create root --roles=admin --tls=node --nodes={node}")
        key = run(f"key create ana --roles=read,write,erase --owner=ana --tls=node --nodes={node}")
        writer = run(f"key create writer --roles=write --tls=node --nodes={node}")
        doors = "--langgraph-owner={owner} --default-ttl=1h"
        start(f"gateway --tls=gateway --nodes={node} --listen={gateway} {doors}")
        cluster = SimpleNamespace(
            url=f"https://{gateway}", key=key, writer=writer, ca=str(directory / "ca.crt"), directory=directory
        )
        with Lethe(cluster.url, api_key=key, ca=cluster.ca, timeout=60) as client:
            client.list("ana")  # tries until the gateway is up
        yield cluster


def test_mem0_does_not_guess_whose_a_user_id_is_that_its_key_may_not_ask_for(secured):
    from turns import mem0_memories

    with Lethe(secured.url, api_key=secured.key, ca=secured.ca) as lethe:
        lethe.put("ana", ["mem0", "memories"], "1", {"data": "Has a bike", "user_id": "old-ana"}, ttl=600)
        memory = mem0_memories().of(lethe.user("ana"))
        for call in memory.reset, lambda: memory.get_all(filters={"user_id": "ana"}):
            with pytest.raises(ForbiddenError, match="old-ana"):
                call()
        mem0_memories().of(lethe.user("ana"), user_id="old-ana").reset()
        assert not lethe.list("ana", ["mem0"])


def test_the_client(secured, connect):
    strict = ssl.create_default_context(cafile=secured.ca)
    strict.verify_flags |= ssl.VERIFY_X509_STRICT  # the default from Python 3.13
    for ca in secured.ca, strict:
        lethe = connect(secured.url, api_key=secured.key, ca=ca)
        lethe.put("ana", [], "k", 1, ttl=60)
        assert lethe.get("ana", [], "k").memory.value == 1
        assert lethe.receipt(lethe.erase_key("ana", [], "k").receipt).epoch > 0
    with pytest.raises(ForbiddenError):
        lethe.put("bob", [], "k", 1, ttl=60)
    for wrong in None, secured.key[:-4] + "aaaa":
        with pytest.raises(UnauthenticatedError):
            connect(secured.url, api_key=wrong, ca=secured.ca).list("ana")
    with pytest.raises(UnavailableError, match="certificate"):
        connect(secured.url, api_key=secured.key, timeout=300).list("ana")


def test_requests_and_replies_larger_than_a_sockets_buffer(secured, connect):
    lethe, value = connect(secured.url, api_key=secured.key, ca=secured.ca), "🍵 tea" * 120_000
    lethe.batch("ana", [Put(["large"], str(i), value, ttl=60) for i in range(7)])
    assert lethe.get("ana", ["large"], "6").memory.value == value
    lethe.erase_namespace("ana", ["large"])


def test_a_gateway_that_is_not_trusted_is_left(secured, connect, endpoint, owner):
    assert not connect([secured.url, endpoint]).get(owner, [], "k")


def test_without_a_ca_the_systems_authorities_count(secured, monkeypatch):
    monkeypatch.setenv("SSL_CERT_FILE", secured.ca)
    with Lethe(secured.url, api_key=secured.key) as lethe:
        assert not lethe.get("ana", [], "none")


def test_the_environment(secured, monkeypatch):
    monkeypatch.setenv("LETHE_API_KEY", secured.key)
    for path in secured.ca, str(secured.directory / "gateway"):
        monkeypatch.setenv("LETHE_TLS", path)
        store = LetheStore(secured.url, owner="{owner}", ttl={"default_ttl": 1})
        store.put(("ana",), "k", {"path": path})
        assert store.get(("ana",), "k").value == {"path": path}
    monkeypatch.setenv("LETHE_TLS", "missing.crt")
    with pytest.raises(ValueError, match=r"missing\.crt.*LETHE_TLS"):
        Lethe(secured.url)


def test_the_stock_langgraph_client(secured, monkeypatch):
    monkeypatch.setenv("SSL_CERT_FILE", secured.ca)
    with get_sync_client(url=secured.url, api_key=secured.key) as client:
        client.store.put_item(["ana"], "stock", {"text": "tea"})
        assert client.store.get_item(["ana"], "stock")["value"] == {"text": "tea"}
        with pytest.raises(httpx.HTTPStatusError) as raised:
            client.store.get_item(["bob"], "stock")
        assert raised.value.response.status_code == 403
    with get_sync_client(url=secured.url, api_key=None) as client, pytest.raises(httpx.HTTPStatusError) as raised:
        client.store.get_item(["ana"], "stock")
    assert raised.value.response.status_code == 401


def test_an_mcp_client(secured):
    def stdio(owner):
        environment = {"LETHE_ENDPOINT": secured.url, "LETHE_API_KEY": secured.key, "LETHE_TLS": secured.ca}
        return Client(StdioServerParameters(command="lethe", args=["mcp", f"--owner={owner}"], env=environment))

    async def run():
        headers, tls = {"Authorization": f"Bearer {secured.key}"}, ssl.create_default_context(cafile=secured.ca)
        async with (
            httpx2.AsyncClient(headers=headers, verify=tls) as http,
            Client(streamable_http_client(secured.url + "/mcp", http_client=http)) as remote,
            stdio("ana") as ana,
            stdio("bob") as bob,
        ):
            assert not (await remote.call_tool("save_memory", {"key": "mcp", "text": "a cat"})).is_error
            assert "a cat" in (await ana.call_tool("get_memory", {"key": "mcp"})).content[0].text
            assert (await bob.call_tool("list_memories", {})).is_error

    asyncio.run(run())


def test_a_run_whose_key_cannot_read_saves_only_for_an_owner_who_was_never_erased(secured):
    with (
        Lethe(secured.url, api_key=secured.key, ca=secured.ca) as ana,
        LetheStore(Lethe(secured.url, api_key=secured.writer, ca=secured.ca), owner="{owner}") as store,
    ):
        run = RunnableLambda(lambda owner: store.put((owner,), "k", {}, ttl=1))
        run.invoke("bea")
        ana.clear_owner("ana")
        with pytest.raises(StaleEpochError, match="let the key read"):
            run.invoke("ana")


def test_a_key_that_cannot_read_is_held_to_what_its_run_has_read_with_another(secured):
    def summarize(erased):
        reader.get(("ana", "health"), "k")
        reader.client.erase_namespace("ana", ["{owner}", erased])
        writer.put(("cy",), "unrelated", {}, ttl=1)
        writer.put(("ana",), erased, {}, ttl=1)

    reader, writer = (
        LetheStore(Lethe(secured.url, api_key=key, ca=secured.ca), owner="{owner}")
        for key in (secured.key, secured.writer)
    )
    with reader, writer:
        reader.client.clear_owner("ana")
        reader.put(("ana", "health"), "k", {}, ttl=1)
        RunnableLambda(summarize).invoke("unread")
        with pytest.raises(StaleEpochError, match="namespace"):
            RunnableLambda(summarize).invoke("health")
        assert [item.key for item in reader.search(("ana",))] == ["unread"]
