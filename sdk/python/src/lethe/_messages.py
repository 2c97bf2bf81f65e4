"""Requests and replies, and their form in HTTP/1.1. Both transports share them."""

from collections.abc import Mapping
from typing import Any, NamedTuple
from urllib.parse import quote, urlsplit

import httptools
from msgspec import Struct

VALID_FOR = "Lethe-Valid-For-Ms"
ROUTE = "Lethe-Route"
DATE = "Lethe-Date"
DIRECT = "Lethe-Direct"

_FRAMING = ("Content-Length", "Transfer-Encoding")
_WANTED = {name.lower().encode(): name for name in (VALID_FOR, ROUTE, DIRECT, DATE, "Retry-After", *_FRAMING)}
_LENGTH = b"\r\nContent-Length: "
_KNOWN_HEADS = 16


class QuickRead(Struct):
    """A request as an operation of a batch. It changes nothing, and is too cheap to hold up the others."""

    owner: str
    verb: str
    body: dict[str, Any]
    """As it is sent alone, with its owner."""
    records: int
    """The most that it returns."""


class Request(Struct):
    url: str
    headers: dict[str, str]
    """Beside those that all of a client's requests have."""
    body: bytes
    timeout: float
    urgent: bool = False
    """Whether the replies so far have lapsed before they could be handed on."""
    quick: QuickRead | None = None
    """Set if it may travel with others."""


class Reply(Struct):
    status: int
    headers: Mapping[str, str]
    """Only those that a client heeds. Several replies may share them."""
    body: bytes
    shared: bool = False
    """Whether it is one call's part of the reply to several."""


class NoReply(Struct):
    cause: Exception
    sent: bool
    """Whether the gateway may have got the request."""
    hopeless: bool = False
    """Whether another try there would end the same way."""


class Server(NamedTuple):
    host: str
    port: int
    secure: bool


def route(url: str) -> tuple[Server, str]:
    """Also gives the first lines of a request."""
    parts = urlsplit(url)
    secure, host = parts.scheme == "https", (parts.hostname or "").encode("idna").decode()
    path = quote(parts.path, safe="/%:@!$&'()*+,;=")
    authority = (f"[{host}]" if ":" in host else host) + (f":{parts.port}" if parts.port else "")
    return Server(host, parts.port or (443 if secure else 80), secure), f"POST {path} HTTP/1.1\r\nHost: {authority}\r\n"


class Target:
    """A URL, and the head of the latest request to it, which most often serves the next."""

    def __init__(self, url: str, common_headers: str) -> None:
        self.server, first_lines = route(url)
        self._start = first_lines + common_headers
        self._latest: tuple[dict[str, str], bytes] = {}, self._start.encode()

    def serialize(self, request: Request) -> bytes:
        headers, head = self._latest
        if headers != request.headers:
            text = self._start
            for name, value in request.headers.items():
                text += f"{name}: {value}\r\n"
            head = text.encode()
            self._latest = request.headers.copy(), head
        return b"%bContent-Length: %d\r\n\r\n%b" % (head, len(request.body), request.body)


class ReplyReader:
    """Takes what one connection receives, and gives one reply for each request."""

    def __init__(self) -> None:
        self.reusable = False
        self._is_between_replies = True
        self._known: dict[bytes, Mapping[str, str]] = {}  # by all that comes before the length
        self._raw_headers: dict[bytes, bytes] = {}
        self._headers: dict[str, str] | None = None  # of the reply whose body is arriving
        self._body: list[bytes] = []
        self._reply: Reply | None = None
        # These two events are the frequent ones, and so they run no Python.
        self.on_header, self.on_body = self._raw_headers.setdefault, self._body.append
        self._parser = httptools.HttpResponseParser(self)

    def feed(self, data: bytes) -> Reply | None:
        """Empty data is the end of the connection.

        A gateway's successes within one second differ only in their length, which comes last. So a whole reply that
        begins as one that the parser has passed needs no parsing.
        """
        if not self._is_between_replies:
            return self._parse(data)
        start, _, rest = data.partition(_LENGTH)
        length, head_end, body = rest.partition(b"\r\n\r\n")
        if not head_end or length != b"%d" % len(body):
            return self._parse(data)
        if headers := self._known.get(start):
            return Reply(200, headers, body)
        reply = self._parse(data)
        if reply and reply.status == 200 and self.reusable and reply.body == body and b"\r\n\r\n" not in start:
            if len(self._known) == _KNOWN_HEADS:
                self._known.clear()
            self._known[start] = reply.headers
        return reply

    def _parse(self, data: bytes) -> Reply | None:
        self._is_between_replies = False
        if data:
            try:
                self._parser.feed_data(data)
            except (httptools.HttpParserError, httptools.HttpParserUpgrade) as cause:
                raise ConnectionError(f"the reply is not HTTP: {cause}") from cause
        elif self._headers is not None and self._headers.keys().isdisjoint(_FRAMING):
            self.on_message_complete()
        else:
            raise ConnectionError("the connection was closed before the end of a reply")
        reply, self._reply = self._reply, None
        self._is_between_replies = reply is not None and self.reusable
        return reply

    def on_message_begin(self) -> None:
        self.reusable = False
        self._raw_headers.clear()

    def on_headers_complete(self) -> None:
        self._status = self._parser.get_status_code()
        if self._status >= 200 and not self._reply:
            self.reusable, self._headers = self._parser.should_keep_alive(), {}
            for raw, value in self._raw_headers.items():
                if name := _WANTED.get(raw.lower()):
                    self._headers.setdefault(name, value.decode("latin-1").rstrip())

    def on_message_complete(self) -> None:
        if self._headers is not None:
            self._headers.pop("Content-Length", None)  # replies of other lengths may come to share them
            self._reply, self._headers = Reply(self._status, self._headers, b"".join(self._body)), None
        self._body.clear()
