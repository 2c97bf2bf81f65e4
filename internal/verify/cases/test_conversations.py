import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, Json, end, name, spawn, until

HEAD = "checkpoints/trip/heads/root/1"
ERASE: Json = {"owner": "ana", "scope": "key", **name(HEAD)}


def test_a_gateway_that_cannot_learn_the_floor_erases_no_part() -> None:
    c = Cluster()
    c.put("ana", HEAD)
    end(c.gateway)  # its successor has had no lease, which would have told it the floor
    c.gateway = spawn("successor", [c.binary, "gateway", f"--listen=127.0.0.1:{c.port}", f"--nodes={c.seeds}"])
    until(lambda: c.attempt("/v1/admin/status", {}).code == "ok")
    with ThreadPoolExecutor() as pool:
        c.nodes[1].send_signal(signal.SIGSTOP)
        erase = pool.submit(c.attempt, "/v1/erase", ERASE)
        time.sleep(3)
        c.nodes[1].send_signal(signal.SIGCONT)
    assert erase.result().code in ("unavailable", "invalid_request")
    assert "`part`" in erase.result().body["error"]["message"]
    assert c.get("ana", HEAD)
    assert c.insist("/v1/erase", ERASE).code == "invalid_request"
    c.call("/v1/erase", {**ERASE, "part": True})
    assert not c.get("ana", HEAD)
