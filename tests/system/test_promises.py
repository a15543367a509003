"""A short run of the independent promise check."""

import subprocess
import sys

import pytest

from local_cluster import REPOSITORY


@pytest.mark.cores(8)
def test_keeps_every_promise_through_failovers(tmp_path):
    if subprocess.run(["unshare", "--net", "ip", "link", "add", "type", "veth"]).returncode != 0:
        pytest.skip("creating network namespaces needs root")
    options = ["--profile", "failover", "--seed", "1", "--duration", "20", "--no-browser"]
    command = [sys.executable, REPOSITORY / "tests/promises/check_promises.py", tmp_path / "record", *options]
    assert subprocess.run(command, timeout=600).returncode == 0
