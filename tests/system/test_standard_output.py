"""Commands whose standard output cannot be written."""

import subprocess

import pytest

from local_cluster import PROGRAM


@pytest.mark.parametrize("arguments", [
    ["--version"], ["ticket", "--stage", "main"], ["status", "--json"], ["stage", "list"], ["replay", "follow"], ["watch"],
])
def test_a_command_fails_if_its_output_is_lost(cluster, arguments):
    with open("/dev/full", "w") as full_device:
        result = subprocess.run([PROGRAM, *arguments], stdout=full_device, stderr=subprocess.PIPE, text=True,
                                env=cluster.environment, timeout=30)
    assert result.returncode == 1
    assert "voxcast: cannot write to standard output" in result.stderr
