/* Voxcast C API: watch a live volumetric show, or publish a depth camera as a rig. libvoxcast
 * has every function; libvoxcast_viewer has those before the heading "Capture".
 *
 * Text is null-terminated UTF-8. Stage coordinates are meters, right-handed, with y up, the origin
 * at the center of the floor and the audience toward +z. A pointer must not be null unless its
 * description allows it. A function marked "real-time" never blocks or allocates, so a render or
 * audio thread may call it. Different functions may run concurrently on one handle; the same
 * function may not, except for those that read status. */
#ifndef VOXCAST_VOXCAST_H
#define VOXCAST_VOXCAST_H

#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

#if !defined(_WIN32)
#define VOXCAST_API __attribute__((visibility("default")))
#elif defined(VOXCAST_BUILDING_LIBRARY)
#define VOXCAST_API __declspec(dllexport)
#else
#define VOXCAST_API __declspec(dllimport)
#endif

#define VOXCAST_NAME_CAPACITY 65 /* 64 bytes and the terminator. */
#define VOXCAST_CUE_CHANNEL_CAPACITY 33
#define VOXCAST_CUE_TEXT_CAPACITY 513
#define VOXCAST_AUDIO_SAMPLE_RATE_HZ 48000
#define VOXCAST_AUDIO_CHANNEL_COUNT 2

typedef enum voxcast_result {
  VOXCAST_OK = 0,
  VOXCAST_ERROR_INVALID_ARGUMENT = 1,
  VOXCAST_ERROR_NOT_FOUND = 2,
  VOXCAST_ERROR_PERMISSION_DENIED = 3,
  VOXCAST_ERROR_SYSTEM = 4
} voxcast_result;

/* Describes the last failure on the calling thread. The library owns the text. */
VOXCAST_API const char* voxcast_get_last_error(void);

/* Real-time. Reads the local clock of this API, in microseconds: CLOCK_BOOTTIME, or on Windows
 * QueryPerformanceCounter(). */
VOXCAST_API int64_t voxcast_get_time_us(void);

/* Viewer */

typedef struct voxcast_viewer voxcast_viewer;

typedef enum voxcast_transport {
  VOXCAST_TRANSPORT_AUTOMATIC = 0, /* UDP, or WebSocket while UDP is blocked. */
  VOXCAST_TRANSPORT_UDP = 1,
  VOXCAST_TRANSPORT_WEBSOCKET = 2
} voxcast_transport;

typedef struct voxcast_viewer_options {
  const char* relay_addresses;    /* "HOST:PORT", or several separated by commas. */
  const char* ca_certificate_pem; /* The contents of the cluster's ca.crt. */
  const char* ticket;
  const char* stage; /* Null: the first stage that the ticket allows; ended ones come last. */
  voxcast_transport transport;
} voxcast_viewer_options;

typedef enum voxcast_viewer_state {
  VOXCAST_STATE_CONNECTING = 0, /* No frame of the requested stage yet. */
  VOXCAST_STATE_PLAYING = 1,
  VOXCAST_STATE_FULL = 2,        /* Refused for lack of capacity; retries by itself. */
  VOXCAST_STATE_INTERRUPTED = 3, /* Frames stopped; recovers by itself. */
  VOXCAST_STATE_OFF_AIR = 4,     /* The stage is in rehearsal or on hold. */
  VOXCAST_STATE_ENDED = 5,
  VOXCAST_STATE_DENIED = 6,  /* The ticket or the stage was rejected; see last_error. */
  VOXCAST_STATE_TOO_FAR = 7, /* Refused: frames would arrive too late. Retries by itself. */
  /* These three occur only after voxcast_viewer_seek() or voxcast_viewer_set_paused(). */
  VOXCAST_STATE_PAUSED = 8,
  VOXCAST_STATE_BUFFERING = 9,    /* Waits for the recording; continues by itself. */
  VOXCAST_STATE_NO_RECORDING = 10 /* No such show or position, or no rewind; see last_error. */
} voxcast_viewer_state;

typedef enum voxcast_stage_state {
  VOXCAST_STAGE_REHEARSAL = 0,
  VOXCAST_STAGE_LIVE = 1,
  VOXCAST_STAGE_HOLD = 2,
  VOXCAST_STAGE_ENDED = 3
} voxcast_stage_state;

/* A 16-byte vertex: the center of a cube whose edge is voxel_size_m * 2^size_log2. */
typedef struct voxcast_point {
  float x, y, z;
  uint8_t red, green, blue; /* sRGB. */
  uint8_t size_log2;
} voxcast_point;

typedef struct voxcast_frame {
  const voxcast_point* points; /* Valid until the next voxcast_viewer_get_frame(). */
  uint32_t point_count;
  uint32_t layer_count;    /* Without the top layer if only a part of the stage has it. */
  int64_t capture_time_us; /* On the cluster timebase. Increases, except at a seek. */
  int64_t age_us;          /* Estimated time from capture to display_time_us, if live. */
  float voxel_size_m;
} voxcast_frame;

/* A subtitle, a lighting command or other text that belongs to a capture time. */
typedef struct voxcast_cue {
  int64_t capture_time_us;
  /* It is in effect while the displayed frame's capture_time_us is less, unless the next cue of its
   * channel, a seek or a change of the stage or of its state comes first. */
  int64_t end_time_us;
  int32_t is_replaced; /* It arrives with or after a later cue of its channel, as after a freeze. */
  char channel[VOXCAST_CUE_CHANNEL_CAPACITY];
  char text[VOXCAST_CUE_TEXT_CAPACITY]; /* Never interpret it as markup. */
} voxcast_cue;

typedef struct voxcast_head_pose {
  float position[3];
  float forward[3];
  float field_of_view_rad; /* Full angle of a cone that contains the view. */
  float pixels_per_radian;
} voxcast_head_pose;

/* Counts run from voxcast_viewer_connect(). */
typedef struct voxcast_viewer_status {
  voxcast_viewer_state state;
  voxcast_stage_state stage_state;
  voxcast_transport transport;
  uint32_t full_layer_count; /* Layers of the stream at full detail. */
  uint32_t standby_count;    /* Relays that are ready to take over. */
  uint32_t failover_count;
  uint64_t received_byte_count;
  uint64_t decoded_frame_count;
  uint64_t played_audio_packet_count; /* A packet lasts 20 ms. */
  uint64_t concealed_audio_packet_count;
  int64_t decode_duration_us;
  int64_t round_trip_time_us;
  int64_t playout_delay_us;
  char stage[VOXCAST_NAME_CAPACITY];
  char relay[VOXCAST_NAME_CAPACITY];
  /* The latest refusal or failed handshake, the age of frames that arrive too late, or empty. */
  char last_error[256];
} voxcast_viewer_status;

typedef enum voxcast_seek_origin {
  VOXCAST_SEEK_FROM_START = 0, /* After the show's first frame. */
  VOXCAST_SEEK_BEFORE_LIVE = 1 /* Before now, or before the end of a show that has ended. */
} voxcast_seek_origin;

/* The stage's latest show, and where the viewer is in it. */
typedef struct voxcast_timeline {
  int32_t is_live;    /* 0 from a pause or a seek until voxcast_viewer_go_live(). Show it. */
  int32_t can_rewind; /* The stage allows pausing and seeking. */
  /* The viewer is too far away for live playback, or often interrupted. Offer to seek to 10 s
   * before live, which plays from a buffer. The viewer never does that by itself. */
  int32_t is_delay_offered;
  uint32_t seek_count;   /* Increases when a seek, or a change of is_live, takes effect. */
  int64_t start_time_us; /* Capture time of the first frame; 0 while there is no recording. */
  int64_t duration_us;   /* Of the recording. While live, it is updated every 10 s. */
  int64_t position_us;   /* From start_time_us. While live, it equals duration_us. */
} voxcast_timeline;

typedef struct voxcast_stage {
  voxcast_stage_state state;
  char name[VOXCAST_NAME_CAPACITY];
} voxcast_stage;

/* Starts a network thread and decode threads, and returns before the viewer is admitted. The
 * options are copied. On failure, *viewer is null. */
VOXCAST_API voxcast_result voxcast_viewer_connect(const voxcast_viewer_options* options,
                                                  voxcast_viewer** viewer);

/* Leaves the show and frees viewer, which may be null. No other call on it may be running. */
VOXCAST_API void voxcast_viewer_close(voxcast_viewer* viewer);

/* Real-time. Sets *frame to what should be on screen at display_time_us; a time in the past, such
 * as 0, means now. Returns 1 for a new frame, whose points need uploading, and 0 if the frame is
 * unchanged. Before the first frame, *frame has no points and no layers. Call it for every refresh
 * of the display: decoding pauses after several seconds without a call. */
VOXCAST_API int voxcast_viewer_get_frame(voxcast_viewer* viewer, int64_t display_time_us,
                                         voxcast_frame* frame);

/* Real-time. Sets *cue to the next cue of the frames up to the displayed one, and returns 1; or
 * returns 0. Call it until then after voxcast_viewer_get_frame(). Each cue comes once, except that
 * those in effect come again after a seek. Up to 256 wait; further ones are lost. */
VOXCAST_API int voxcast_viewer_poll_cue(voxcast_viewer* viewer, voxcast_cue* cue);

/* Real-time. Writes frame_count interleaved stereo frames to samples, in step with the picture if
 * the first is heard at output_time_us; a time in the past means now. Returns the capture time of
 * the first sample on the cluster timebase, or -1 if it wrote silence for lack of audio. */
VOXCAST_API int64_t voxcast_viewer_pull_audio(voxcast_viewer* viewer, int64_t output_time_us,
                                              float* samples, size_t frame_count);

/* Real-time. If the relay refuses stage, the current stage continues and last_error says why. */
VOXCAST_API voxcast_result voxcast_viewer_switch_stage(voxcast_viewer* viewer, const char* stage);

/* Real-time. Leaves the live show, and plays its recording from the start of the second that is
 * offset_us from origin. A time before the show gives its start, and one that is not recorded yet
 * gives the latest that is. A paused viewer stays paused, and shows the new position. */
VOXCAST_API voxcast_result voxcast_viewer_seek(voxcast_viewer* viewer, voxcast_seek_origin origin,
                                               int64_t offset_us);

/* Real-time. Pausing a live viewer leaves the live show; resuming plays on from the recording. */
VOXCAST_API void voxcast_viewer_set_paused(voxcast_viewer* viewer, int is_paused);

/* Real-time. Ends a pause too, as does voxcast_viewer_switch_stage(). */
VOXCAST_API void voxcast_viewer_go_live(voxcast_viewer* viewer);

/* Real-time. */
VOXCAST_API void voxcast_viewer_get_timeline(const voxcast_viewer* viewer,
                                             voxcast_timeline* timeline);

/* Real-time. Spends the link, the decoder's time and the point limit where the viewer looks. Call
 * it for each rendered frame. A null pose, the default, asks for equal detail in every direction.
 * So does an invalid one, with an error: every value must be finite, forward not zero,
 * field_of_view_rad at least 0, and pixels_per_radian above 0. */
VOXCAST_API voxcast_result voxcast_viewer_set_head_pose(voxcast_viewer* viewer,
                                                        const voxcast_head_pose* pose);

/* Real-time. 0, the default, removes the limit. The base layer and audio flow under any limit. */
VOXCAST_API void voxcast_viewer_set_bandwidth_limit(voxcast_viewer* viewer,
                                                    double megabits_per_second);

/* Real-time. Limits the points of a frame to what the GPU can draw; 0, the default, removes the
 * limit. Only frames that are already decoded, and the few thousand points of the base layer, may
 * exceed it. */
VOXCAST_API void voxcast_viewer_set_max_point_count(voxcast_viewer* viewer, uint32_t point_count);

/* Real-time. Sets how many threads decode each frame, from the next one on. 0, the default, means
 * half of the available cores, from 1 to 3. At most 6 are used. The points do not depend on it. */
VOXCAST_API void voxcast_viewer_set_decode_thread_count(voxcast_viewer* viewer,
                                                        uint32_t thread_count);

/* Real-time. */
VOXCAST_API void voxcast_viewer_get_status(const voxcast_viewer* viewer,
                                           voxcast_viewer_status* status);

/* Real-time. Identifies the refusal that last_error describes, such as "ticket_expired", or returns
 * "". The text is static. docs/security.md lists the values. */
VOXCAST_API const char* voxcast_viewer_get_refusal_cause(const voxcast_viewer* viewer);

/* Writes at most capacity of the stages that the ticket allows, and returns how many there are.
 * stages may be null if capacity is 0. */
VOXCAST_API size_t voxcast_viewer_list_stages(const voxcast_viewer* viewer, voxcast_stage* stages,
                                              size_t capacity);

/* Capture */

typedef struct voxcast_rig voxcast_rig;

/* A pinhole camera with x right, y down and z forward: x = (column - center_x) / focal_x * z. */
typedef struct voxcast_calibration {
  uint16_t width, height;
  float focal_x, focal_y, center_x, center_y; /* In pixels. */
  float depth_unit_m;
  float camera_to_stage[12]; /* A row-major 3x4 matrix, or all zeros if the pose is unknown. */
} voxcast_calibration;

typedef struct voxcast_rig_status {
  uint32_t is_synchronized;  /* Images are dropped until the rig knows the cluster timebase. */
  uint32_t subscriber_count; /* Encoders that receive the images. */
  uint64_t published_image_count;
} voxcast_rig_status;

/* Runs, on a thread of its own, the rig that the configuration file names node_name. On failure,
 * *rig is null. */
VOXCAST_API voxcast_result voxcast_rig_open(const char* config_path, const char* node_name,
                                            voxcast_rig** rig);

/* Notifies the encoders and frees rig, which may be null. */
VOXCAST_API void voxcast_rig_close(voxcast_rig* rig);

/* Copies one undistorted image and returns without waiting for the network. capture_time_us is the
 * exposure time on the clock of voxcast_get_time_us(); it must increase and not be in the future.
 * depths and colors hold width * height pixels, row by row without padding. A depth of 0 marks an
 * invalid pixel; a color is three bytes, red first, aligned to the depth image. */
VOXCAST_API voxcast_result voxcast_rig_publish_image(voxcast_rig* rig, int64_t capture_time_us,
                                                     const voxcast_calibration* calibration,
                                                     const uint16_t* depths, const uint8_t* colors);

/* A camera with lens distortion, in OpenCV's rational model. */
typedef struct voxcast_lens {
  uint16_t width, height;
  float focal_x, focal_y, center_x, center_y; /* In pixels. */
  float distortion[8];                        /* k1, k2, p1, p2, k3, k4, k5, k6. */
} voxcast_lens;

typedef struct voxcast_raw_calibration {
  voxcast_lens depth, color;
  float depth_unit_m;
  float depth_to_stage[12], depth_to_color[12]; /* Row-major 3x4 matrices, in meters. */
} voxcast_raw_calibration;

/* Like voxcast_rig_publish_image(), for distorted images of a depth camera and a separate color
 * camera, each of its own size. It undistorts and aligns them on the calling thread, and drops the
 * samples that the color camera cannot see. */
VOXCAST_API voxcast_result voxcast_rig_publish_raw_images(
    voxcast_rig* rig, int64_t capture_time_us, const voxcast_raw_calibration* calibration,
    const uint16_t* depths, const uint8_t* colors);

/* For a rig with audio = "driver". Appends frame_count frames of live 48 kHz sound, each a left and
 * a right sample, without blocking. Call it from one thread, at least every 10 ms. Sound that
 * arrives faster than real time is dropped. */
VOXCAST_API voxcast_result voxcast_rig_publish_audio(voxcast_rig* rig, const int16_t* samples,
                                                     uint32_t frame_count);

/* Attaches text, of at most 512 bytes, to the frame nearest to capture_time_us. That is on the
 * clock of voxcast_get_time_us(), and up to an hour ahead. Call it before publishing that frame's
 * image, or the cue comes with a later frame. duration_us is from 0 to 6 hours. channel has 1 to 32
 * letters, digits, '-', '_' or '.'. It waits for the rig's thread, but not for the network. */
VOXCAST_API voxcast_result voxcast_rig_publish_cue(voxcast_rig* rig, int64_t capture_time_us,
                                                   int64_t duration_us, const char* channel,
                                                   const char* text);

/* Real-time. */
VOXCAST_API void voxcast_rig_get_status(const voxcast_rig* rig, voxcast_rig_status* status);

#ifdef __cplusplus
}
#endif

#endif /* VOXCAST_VOXCAST_H */
