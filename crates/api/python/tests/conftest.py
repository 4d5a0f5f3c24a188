"""The lab's nodes have the tests' environment, so most tests save the seconds that sending it takes."""

import functools

import gridspan
import pytest


@pytest.fixture(autouse=True)
def installed_environment(request, monkeypatch):
    if request.path.parent.name != "outside":
        monkeypatch.setattr(gridspan, "submit", functools.partial(gridspan.submit, software=False))


def pytest_addoption(parser):
    parser.addoption("--part", default="0/1", metavar="K/N", help="run every Nth test, from number K on")


def pytest_collection_modifyitems(config, items):
    first, step = map(int, config.getoption("part").split("/"))
    items[:] = items[first::step]
