/* Publishes a waving flag as a rig until Ctrl-C. A real driver reads its camera instead.
 *
 *   example_rig voxcast.toml NODE_NAME */
#include <math.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

#include <voxcast/voxcast.h>

enum { WIDTH = 240, HEIGHT = 160, FRAME_INTERVAL_US = 33333 };

/* The camera is 2 m in front of the stage's center and 1.2 m above the floor, and faces -z. */
static const voxcast_calibration calibration = {
    .width = WIDTH,
    .height = HEIGHT,
    .focal_x = 500,
    .focal_y = 500,
    .center_x = WIDTH / 2.0f,
    .center_y = HEIGHT / 2.0f,
    .depth_unit_m = 0.001f,
    .camera_to_stage = {1, 0, 0, 0, 0, -1, 0, 1.2f, 0, 0, -1, 2}};
static uint16_t depths[HEIGHT * WIDTH];
static uint8_t colors[HEIGHT * WIDTH * 3];
static volatile sig_atomic_t stop_signal;

static void handle_signal(int signal_number) { stop_signal = signal_number; }

static void read_camera(double time_s) {
  for (int index = 0; index < HEIGHT * WIDTH; ++index) {
    const int row = index / WIDTH, column = index % WIDTH;
    depths[index] = (uint16_t)(2000 + 50 * sin(column / 25.0 - 4 * time_s));
    colors[3 * index] = 240;
    colors[3 * index + 1] = row / 20 % 2 ? 200 : 40;
    colors[3 * index + 2] = 30;
  }
}

int main(int argument_count, char** arguments) {
  if (argument_count != 3) {
    fprintf(stderr, "usage: %s CONFIG_PATH NODE_NAME\n", arguments[0]);
    return 2;
  }
  signal(SIGINT, handle_signal);
  signal(SIGTERM, handle_signal);
  voxcast_rig* rig;
  voxcast_result result = voxcast_rig_open(arguments[1], arguments[2], &rig);
  while (result == VOXCAST_OK && !stop_signal) {
    const int64_t capture_time_us = voxcast_get_time_us();
    read_camera(capture_time_us / 1e6);
    result = voxcast_rig_publish_image(rig, capture_time_us, &calibration, depths, colors);
    /* A camera's timestamps can jump. The refused image is lost, and the show continues. */
    if (result == VOXCAST_ERROR_INVALID_ARGUMENT) {
      fprintf(stderr, "dropped an image: %s\n", voxcast_get_last_error());
      result = VOXCAST_OK;
    }
    usleep((useconds_t)(FRAME_INTERVAL_US - voxcast_get_time_us() % FRAME_INTERVAL_US));
  }
  if (result != VOXCAST_OK) fprintf(stderr, "%s\n", voxcast_get_last_error());
  voxcast_rig_close(rig);
  return result != VOXCAST_OK;
}
