"""A pytest plugin that writes the collected tests to the JSON file that --listing-path names."""

import json
from pathlib import Path

import pytest


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--listing-path", type=Path)


def uses_shared_fixture(item: pytest.Function) -> bool:
    """pytest's own session fixtures, such as tmp_path_factory, carry no state between tests."""
    return any(
        definitions[-1].scope != "function" and not definitions[-1].func.__module__.startswith("_pytest")
        for definitions in item._fixtureinfo.name2fixturedefs.values()
    )


def pytest_collection_finish(session: pytest.Session) -> None:
    tests = [
        {
            "id": item.nodeid,
            "uses_shared_fixture": uses_shared_fixture(item),
            "core_count": marker.args[0] if (marker := item.get_closest_marker("cores")) else None,
        }
        for item in session.items
    ]
    session.config.option.listing_path.write_text(json.dumps(tests))
