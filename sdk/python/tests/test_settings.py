import pytest

from lethe import InvalidRequestError, Lethe


@pytest.mark.parametrize("variable", ["LETHE_ENDPOINT", "LETHE_API_KEY", "LETHE_TLS"])
def test_an_empty_variable_does_not_stand_for_the_default(monkeypatch, variable):
    monkeypatch.setenv(variable, "")
    with pytest.raises(ValueError, match=f"{variable} is empty"):
        Lethe()


def test_an_empty_key_does_not_stand_for_that_of_the_environment(monkeypatch):
    monkeypatch.setenv("LETHE_API_KEY", "another")
    with pytest.raises(InvalidRequestError, match="api_key"):
        Lethe(api_key="")
