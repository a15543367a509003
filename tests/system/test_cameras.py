"""Drives a mock camera through the capture API, and calibrates generated rigs."""

import ctypes
import re
import struct
import threading

from local_cluster import BUILD_DIRECTORY, wait_until

SIZE = 64
LENS = struct.pack("<2H12f", SIZE, SIZE, 400, 400, 32, 32, *[0] * 8)
# The camera is 2 m in front of the stage's center, at a height of 1 m.
POSES = [1, 0, 0, 0, 0, -1, 0, 1, 0, 0, -1, 2] + [1, 0, 0, 0, 0, 1, 0, 0, 0, 0, 1, 0]
CALIBRATION = LENS + LENS + struct.pack("<25f", 0.001, *POSES)
WALL = struct.pack("<H", 2500) * SIZE**2
BOX_BEFORE_WALL = (struct.pack("<H", 2000) * SIZE**2)[: SIZE**2] + WALL[SIZE**2 :]


class MockDriver:
    """Publishes self.depths and sound 30 times a second."""

    def __init__(self, config_path, name=b"camera-1", calibration=CALIBRATION):
        self.calibration = calibration
        self.library = ctypes.CDLL(str(BUILD_DIRECTORY / "lib/libvoxcast.so"))
        self.library.voxcast_get_time_us.restype = ctypes.c_int64
        self.rig = ctypes.c_void_p()
        assert self.library.voxcast_rig_open(bytes(config_path), name, ctypes.byref(self.rig)) == 0
        self.depths = BOX_BEFORE_WALL
        self.stop_event = threading.Event()
        self.thread = threading.Thread(target=self.publish_frames)

    def __enter__(self):
        self.thread.start()
        return self

    def __exit__(self, *_):
        self.stop_event.set()
        self.thread.join()
        self.library.voxcast_rig_close(self.rig)

    def publish_frames(self):
        while not self.stop_event.wait(1 / 30):
            time_us = ctypes.c_int64(self.library.voxcast_get_time_us())
            self.library.voxcast_rig_publish_raw_images(self.rig, time_us, self.calibration, self.depths, b"\x80" * 3 * SIZE**2)
            self.library.voxcast_rig_publish_audio(self.rig, b"\x00\x10" * 3200, 1600)


def test_camera_loses_its_background_and_keeps_that_after_a_restart(cluster, tmp_path):
    with cluster.config_path.open("a") as config:
        config.write("\n[stages.studio]\n[nodes.camera-1]\nrole = 'rig'\nstage = 'studio'\n")
        config.write(f"images = 'camera'\naudio = 'driver'\nlisten = '{cluster.host}:7850'\n")
    cluster.run_command("init", "--directory", cluster.directory)
    cluster.run_command("stage", "add", "studio")
    cluster.run_command("stage", "live", "studio")

    def list_displayed_depths():
        path = tmp_path / "frame.ply"
        if not cluster.watch_stage("--stage", "studio", "--ply", path, duration_s=0.7).get("point_count"):
            return None
        points = struct.iter_unpack("<3f3B", path.read_bytes().split(b"end_header\n", 1)[1])
        return {round(2 * point[2]) / 2 for point in points}

    with MockDriver(cluster.config_path) as driver:
        wait_until(lambda: list_displayed_depths() == {0, -0.5})
        assert cluster.get_node("camera-1")["audio_packets_total"] > 0
        assert "is live" in cluster.run_command("stage", "calibrate", "studio", "--empty", check=False).stderr
        driver.depths = WALL
        cluster.run_command("stage", "hold", "studio")
        assert "1 cameras" in cluster.run_command("stage", "calibrate", "studio", "--empty").stdout
    cluster.run_command("stage", "live", "studio")
    with MockDriver(cluster.config_path):
        assert wait_until(list_displayed_depths) == {0}

    with MockDriver(cluster.config_path):
        cluster.run_command("stage", "hold", "studio")
        calibrate = ["stage", "calibrate", "studio", "--empty"]
        areas = re.findall(r"Removed .* in the area (\S+)", cluster.run_command(*calibrate).stdout)
        box_area = max(areas, key=lambda area: float(area.split(",")[1]))
        assert len(areas) == 2
        assert "Removed" not in cluster.run_command(*calibrate, "--keep-set").stdout
        assert cluster.run_command(*calibrate, "--keep-area", "0,1,2", check=False).returncode != 0
        report = cluster.run_command(*calibrate, "--keep-area", "1,1,2,2", "--keep-area", box_area).stdout
        assert (report.count("Kept"), report.count("Removed")) == (1, 1)
        cluster.run_command("stage", "live", "studio")
        assert wait_until(list_displayed_depths) == {0}


def test_camera_that_faces_away_raises_an_alarm_and_a_wrong_unit_is_refused(cluster):
    with cluster.config_path.open("a") as config:
        config.write("\n[stages.annex]\n[nodes.camera-2]\nrole = 'rig'\nstage = 'annex'\n")
        config.write(f"images = 'camera'\naudio = 'driver'\nlisten = '{cluster.host}:7851'\n")
    cluster.run_command("init", "--directory", cluster.directory)
    cluster.run_command("stage", "add", "annex")
    away_pose = [1, 0, 0, 0, 0, 1, 0, 1, 0, 0, 1, 2]

    with MockDriver(cluster.config_path, b"camera-2", LENS + LENS + struct.pack("<25f", 0.001, *away_pose, *POSES[12:])) as driver:
        wait_until(lambda: any("faces (0.00, 0.00, 1.00)" in alarm["message"] for alarm in cluster.get_status()["alarms"]))
        time_us = ctypes.c_int64(driver.library.voxcast_get_time_us())
        camera = LENS[:20] + struct.pack("<13f", 1, *POSES[:12])
        assert driver.library.voxcast_rig_publish_image(driver.rig, time_us, camera, WALL, b"\x80" * 3 * SIZE**2) != 0
        driver.library.voxcast_get_last_error.restype = ctypes.c_char_p
        assert b"depth_unit_m is 1," in driver.library.voxcast_get_last_error()


def test_calibration_reports_each_rig(new_cluster):
    new_cluster.start_nodes("--rigs", 6, "--points", 40000, "--encoders", 1, "--relays", 1, "--archives", 0)
    lines = new_cluster.run_command("stage", "calibrate", "main").stdout.splitlines()
    assert len(lines) == 6
    assert all(float(line.split()[2]) < 5 for line in lines)
    assert "does not exist" in new_cluster.run_command("stage", "calibrate", "other", check=False).stderr
