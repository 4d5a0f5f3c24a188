"""The lab's nodes have the tests' environment, so most tests save the seconds that sending it takes."""

import functools

import gridspan
import pytest


@pytest.fixture(autouse=True)
def installed_environment(request, monkeypatch):
    if request.path.parent.name != "outside":
        monkeypatch.setattr(gridspan, "submit", functools.partial(gridspan.submit, software=False))
