#!/usr/bin/env python3
"""Fails if a module under src/ includes a later module, or if headers include each other."""

import graphlib
import re
import sys
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[1]


def read_module_order() -> list[str]:
    cmake_lists = (REPOSITORY / "CMakeLists.txt").read_text()
    return re.findall(r"set\(VOXCAST_MODULES([^)]*)\)", cmake_lists)[0].split()


def read_includes() -> dict[str, list[str]]:
    """Maps each source file to the project headers that it includes, all relative to src/."""
    source_directory = REPOSITORY / "src"
    includes = {}
    for path in [*source_directory.rglob("*.h"), *source_directory.rglob("*.cpp")]:
        headers = re.findall(r'^#include "(.+)"', path.read_text(), re.MULTILINE)
        includes[str(path.relative_to(source_directory))] = [
            header for header in headers if (source_directory / header).exists()
        ]
    return includes


def find_violations(modules: list[str], includes: dict[str, list[str]]) -> list[str]:
    def get_module_index(path: str) -> int:
        return next(index for index, module in enumerate(modules) if path.startswith(module + "/"))

    violations = [
        f"src/{path} includes {header}, which is later in VOXCAST_MODULES"
        for path, headers in includes.items()
        for header in headers
        if get_module_index(header) > get_module_index(path)
    ]
    try:
        graphlib.TopologicalSorter(includes).prepare()
    except graphlib.CycleError as error:
        violations.append("include cycle: " + " <- ".join(error.args[1]))
    return violations


if __name__ == "__main__":
    sys.exit("\n".join(find_violations(read_module_order(), read_includes())) or 0)
