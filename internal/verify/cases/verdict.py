"""Tells a bug's own failure from any other. A test sets its scene with `assert`, and judges it with `promise`."""

import pytest


class BrokenPromiseError(Exception):
    pass


def promise(kept: object, otherwise: str) -> None:
    if not kept:
        print("The bug:", otherwise)
        raise BrokenPromiseError(otherwise)


open_bug = pytest.mark.xfail(strict=True, raises=BrokenPromiseError)


def open_race(why: str) -> pytest.MarkDecorator:
    """Marks a bug that a test cannot show every time."""
    return pytest.mark.xfail(strict=False, raises=BrokenPromiseError, reason=why)
