"""Reads one search in pages. Those have only offsets, and any write, erase or expiry can move a memory between two.

So the pages count only if two readings in a row give the same revisions with the same scores. Then all of them lived
between the two. And as the readings' pages end at different places, each edge has been seen within one page.
"""

from collections.abc import Callable
from dataclasses import replace

from .._errors import UnavailableError
from .._operations import Search
from .._results import Page
from .._session import Plan

MAX_LIMIT = 1000  # of a page, and of the operations in a batch
_MAX_READINGS = 6


def steady_pages(read: Search, first: Page, wanted: int, send: Callable[[Search], Plan[Page]]) -> Plan[list[Page]]:
    size, before = min(wanted, MAX_LIMIT), None
    for reading in range(_MAX_READINGS):
        if reading:
            size = MAX_LIMIT // 2 if reading % 2 else MAX_LIMIT
            first = yield from send(replace(read, limit=size))
        pages, passed = [first], len(first)
        while len(pages[-1]) == size and (size := min(wanted - passed, MAX_LIMIT)):
            pages.append((yield from send(replace(read, offset=read.offset + passed, limit=size))))
            passed += size
        ranking = [(memory.revision, memory.score) for page in pages for memory in page]
        if len(pages) == 1 or ranking == before:
            return pages
        before = ranking
    raise UnavailableError(
        f"the owner's items kept changing between the pages of a search by query; keep its offset and limit"
        f" within {MAX_LIMIT} together, or narrow it to a namespace or a filter that changes less"
    )
