import shutil

import pytest

from local_cluster import SMALL_SCENE, LocalCluster


def pytest_configure(config):
    config.addinivalue_line("markers", "cores(count): the cores that scripts/run_tests.py reserves for the test")


def manage_cluster(directory, options):
    cluster = LocalCluster(directory)
    try:
        if options:
            cluster.start_nodes(*options)
        yield cluster
    finally:
        cluster.kill_processes()
        # pytest keeps the directories of three runs, and each etcd member reserves over 100 MB.
        shutil.rmtree(directory / "data", ignore_errors=True)
    assert "Sanitizer" not in cluster.read_logs()


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """A small running cluster that the tests of one file share."""
    yield from manage_cluster(tmp_path_factory.mktemp("cluster"), SMALL_SCENE)


@pytest.fixture
def new_cluster(tmp_path):
    """A cluster that the test starts itself."""
    yield from manage_cluster(tmp_path / "cluster", [])
