"""A node whose standard error is not read."""

import contextlib
import os
import subprocess

from local_cluster import PROGRAM, wait_until


def start_node_with_full_log_pipe(cluster, name="encoder-1"):
    """Returns the descriptor from which the log can be read."""
    cluster.run_command("init", "--directory", cluster.directory, "--host", cluster.host)
    read_descriptor, write_descriptor = os.pipe2(os.O_NONBLOCK)
    with contextlib.suppress(BlockingIOError):
        while True:
            os.write(write_descriptor, b"\n" * 4096)
    os.set_blocking(write_descriptor, True)
    command = [PROGRAM, "encoder", "--name", name]
    cluster.processes.append(subprocess.Popen(command, env=cluster.environment, stderr=write_descriptor))
    if name == "encoder-1":
        wait_until(lambda: cluster.get_node(name)["is_reachable"], timeout_s=30)
    return read_descriptor


def test_a_node_exits_while_its_log_pipe_is_full(new_cluster):
    start_node_with_full_log_pipe(new_cluster)
    node = new_cluster.processes[-1]
    node.terminate()
    assert node.wait(15) == 0


def test_a_failing_node_exits_while_its_log_pipe_is_full(new_cluster):
    start_node_with_full_log_pipe(new_cluster, "unknown")
    assert new_cluster.processes[-1].wait(4) == 1


def test_a_node_runs_while_its_log_pipe_is_full(new_cluster):
    read_descriptor = start_node_with_full_log_pipe(new_cluster)

    def read_log():
        with contextlib.suppress(BlockingIOError):
            return os.read(read_descriptor, 1 << 20)
        return b""

    wait_until(lambda: b'"node":"encoder-1"' in read_log())


def test_a_node_runs_after_the_reader_of_its_log_has_exited(new_cluster):
    cluster = new_cluster
    cluster.run_command("init", "--directory", cluster.directory, "--host", cluster.host)
    read_descriptor, write_descriptor = os.pipe()
    os.close(read_descriptor)
    node = subprocess.Popen([PROGRAM, "encoder", "--name", "encoder-1"], env=cluster.environment, stderr=write_descriptor)
    cluster.processes.append(node)
    wait_until(lambda: node.poll() is not None or cluster.get_node("encoder-1")["is_reachable"])
    node.terminate()
    assert node.wait(30) == 0
