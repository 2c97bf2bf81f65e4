"""Blocking HTTP."""

import ssl

import urllib3
from urllib3.exceptions import ConnectTimeoutError, HTTPError, SSLError

from ._session import NoReply, Reply, Request

CONNECTIONS = 64


class BlockingPool:
    """The connections of one process."""

    def __init__(self, tls: ssl.SSLContext | None) -> None:
        self._manager = urllib3.PoolManager(maxsize=CONNECTIONS, ssl_context=tls, retries=False)

    def send(self, request: Request) -> Reply | NoReply:
        try:
            response = self._manager.urlopen(
                "POST", request.url, body=request.body, headers=request.headers, timeout=request.timeout, redirect=False
            )
            return Reply(response.status, response.headers, response.data)
        except ConnectTimeoutError as cause:  # also a refused connection, and an unknown host
            return NoReply(cause, sent=False)
        except HTTPError as cause:
            untrusted = isinstance(cause, SSLError) and isinstance(cause.args[0], ssl.SSLCertVerificationError)
            return NoReply(cause, sent=not untrusted, hopeless=untrusted)

    def close(self) -> None:
        self._manager.clear()
