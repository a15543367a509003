import os
import re
import shutil
import subprocess
import tempfile
import urllib.request
from pathlib import Path

import pytest

from local_cluster import BUILD_DIRECTORY, SMALL_SCENE, wait_until


@pytest.fixture(scope="module")
def installation():
    """The contents of the Debian package, in a directory that every user can read."""
    with tempfile.TemporaryDirectory() as name:
        root = Path(name)
        subprocess.run(["cpack", "--config", BUILD_DIRECTORY / "CPackConfig.cmake", "-B", root], check=True)
        subprocess.run(["dpkg-deb", "--extract", *root.glob("voxcast_*.deb"), root], check=True)
        root.chmod(0o755)
        yield root / "usr"


def test_the_installed_program_runs_a_show_without_root(installation):
    home = installation.parent / "home"
    home.mkdir()
    options = {"cwd": home, "text": True, "stdout": subprocess.PIPE}
    if os.geteuid() == 0:
        shutil.chown(home, "nobody")
        options |= {"user": "nobody", "group": "nogroup", "extra_groups": []}
    program = installation / "bin/voxcast"
    with subprocess.Popen([program, "up", "--host", "127.0.8.1", *SMALL_SCENE], **options) as supervisor:
        try:
            banner = "".join(supervisor.stdout.readline() for _ in range(6))
            viewer_url, dashboard_url = re.findall(r"http://\S+", banner)
            opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
            assert b"<canvas" in opener.open(viewer_url).read()
            assert b"dashboard" in opener.open(dashboard_url).read()
            wait_until(lambda: subprocess.run([program, "watch", "--duration", "2"], **options).returncode == 0)
        finally:
            supervisor.kill()


def test_contains_the_viewer_library_the_binding_and_the_examples(installation):
    assert list(installation.rglob("libvoxcast_viewer.so"))
    for path in ["bindings/csharp/Viewer.cs", "examples/CMakeLists.txt", "examples/viewer.c", "examples/web/index.html"]:
        assert (installation / "share/voxcast" / path).is_file()


def test_contains_the_manual_and_the_upgrade_steps(installation):
    for path in ["README.md", "CHANGELOG.md", "docs/runbook.md", "docs/images/viewer.png"]:
        assert (installation / "share/doc/voxcast" / path).is_file()


@pytest.mark.parametrize(
    "words, expected",
    [("rep", ["replay", "report"]), ("stage re", ["rehearsal", "remove"]), ("replay export --ou", ["--output"])],
)
def test_completes_subcommands_and_options(installation, words, expected):
    script = """source "$0"; COMP_WORDS=("$@"); COMP_CWORD=$(($# - 1))
                _complete_voxcast "$1" "${COMP_WORDS[-1]}"; echo "${COMPREPLY[@]}" """
    completion = installation / "share/bash-completion/completions/voxcast"
    command = ["bash", "-c", script, completion, installation / "bin/voxcast", *words.split()]
    assert subprocess.check_output(command, text=True).split() == expected
