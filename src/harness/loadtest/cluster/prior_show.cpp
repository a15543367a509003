#include "harness/loadtest/cluster/prior_show.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cmath>

#include <tbb/parallel_for.h>

#include "archive/form_selector.h"
#include "archive/storage/segment_store.h"
#include "audio/audio_source.h"
#include "audio/opus_codec.h"
#include "encoder/capture_encoder.h"
#include "harness/scenario/record/prior_frames.h"
#include "runtime/file.h"

namespace voxcast {
namespace {

constexpr std::uint32_t audio_source_id = 1;
constexpr Duration eviction_interval = 100ms;

Result<std::vector<ArchivedFrame>> encode_sample(const Plan& plan, const StageRecord& stage) {
  const SceneGenerator scene(plan.stages.front().scene);
  CaptureEncoder encoder(stage, prior_stream_id);
  std::vector<RigImage> images(scene.get_description().rig_count);
  std::vector<ArchivedFrame> frames;
  while (true) {
    const double time_s = static_cast<double>(frames.size()) / stage.frame_rate_hz;
    if (from_seconds(time_s) >= prior_sample_duration) return frames;
    tbb::parallel_for(0, static_cast<int>(images.size()),
                      [&](int rig) { images[rig] = scene.render_image(rig, time_s); });
    Result<FrameLayers> layers =
        encoder.encode_images(images, {.capture_time = ClusterTime(from_seconds(time_s))});
    VOXCAST_RETURN_IF_ERROR(layers);
    frames.push_back(*std::move(layers));
  }
}

// Returns one segment for each second of the sample.
std::vector<Segment> cut_sample(const StageName& stage, const std::vector<ArchivedFrame>& frames) {
  std::vector<Segment> segments(prior_sample_duration / segment_duration);
  for (const ArchivedFrame& frame : frames)
    segments[get_interval_index(get_capture_time(frame))].frames.push_back(frame);
  const std::unique_ptr<AudioSource> music = make_music_source();
  AudioEncoder encoder;
  AudioBlock block{};
  for (ClusterTime time; time < ClusterTime(prior_sample_duration); time += audio_packet_duration) {
    music->read_block(time, block);
    segments[get_interval_index(time)].audio_packets.push_back(
        {audio_source_id, time, encoder.encode_block(block)});
  }
  for (IntervalIndex index = 0; index < segments.size(); ++index) {
    segments[index].key = {stage, index};
    segments[index] = select_stored_forms(std::move(segments[index]));
  }
  return segments;
}

Segment shift_segment(Segment segment, IntervalIndex index) {
  const Duration offset = get_interval_start(index) -
                          get_interval_start(std::exchange(segment.key.interval_index, index));
  for (ArchivedFrame& frame : segment.frames) {
    for (SharedLayer& layer : frame) {
      auto shifted = std::make_shared<EncodedLayer>(*layer);
      shifted->frame_id.capture_time += offset;
      shifted->reference_time += offset;
      layer = std::move(shifted);
    }
  }
  for (AudioPacket& packet : segment.audio_packets) packet.capture_time += offset;
  return segment;
}

// The nodes share each file through hard links. Returns its path in the first directory.
Result<std::filesystem::path> write_shared_file(std::span<const std::filesystem::path> directories,
                                                const std::string& name,
                                                std::string_view contents) {
  const std::filesystem::path first_path = directories.front() / name;
  for (const std::filesystem::path& directory : directories) {
    std::error_code error;
    std::filesystem::create_directories((directory / name).parent_path(), error);
    if (&directory == &directories.front()) {
      VOXCAST_RETURN_IF_ERROR(
          write_file(first_path, as_byte_span(contents), {.is_durable = false}));
    } else if (::link(first_path.c_str(), (directory / name).c_str()) != 0) {
      return make_errno_error("link " + (directory / name).string());
    }
  }
  return first_path;
}

void evict_file(const std::filesystem::path& path) {
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  ::sync_file_range(file.get(), 0, 0, SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER);
  ::posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);
}

}  // namespace

Result<std::unique_ptr<PriorShow>> PriorShow::write(const Plan& plan, const ClusterConfig& config) {
  std::vector<std::filesystem::path> directories;
  for (const int index : plan.get_node_indices(Role::Archive))
    directories.push_back(config.data_directory / plan.nodes[index].name);
  if (directories.empty())
    return make_error(ErrorCode::InvalidInput, "prior_show_s requires an archive_count above 0");

  auto show = std::make_unique<PriorShow>();
  const StageRecord stage{.name = plan.stages.front().name,
                          .frame_rate_hz = plan.scenario.capture.frame_rate_hz,
                          .volume_m = plan.scenario.capture.volume_m,
                          .voxel_size_m = plan.scenario.capture.voxel_size_mm / 1000};
  Result<std::vector<ArchivedFrame>> frames = encode_sample(plan, stage);
  VOXCAST_RETURN_IF_ERROR(frames);
  show->sample_frames_ = *std::move(frames);
  const std::vector<Segment> sample = cut_sample(stage.name, show->sample_frames_);

  const auto count = static_cast<IntervalIndex>(plan.scale.prior_show_s);
  const IntervalIndex first_index =
      std::chrono::system_clock::now().time_since_epoch() / segment_duration - count - 1;
  show->intervals_ = {stage.name, first_index, first_index + count - 1};
  show->segment_paths_.resize(count);
  std::vector<Status> statuses(count);
  const auto write_segment = [&](IntervalIndex offset) -> Status {
    const IntervalIndex index = first_index + offset;
    const auto [record, contents, audio_slots, stamps, tiles] =
        serialize_segment(shift_segment(sample[index % sample.size()], index));
    const auto path =
        write_shared_file(directories, get_segment_path(record.key, record.hash), contents);
    VOXCAST_RETURN_IF_ERROR(path);
    evict_file(*path);
    show->segment_paths_[offset] = *path;
    std::atomic_ref(show->size_) += contents.size();
    VOXCAST_RETURN_IF_ERROR(
        write_shared_file(directories, get_commit_path(record.key), serialize_record(record)));
    return {};
  };
  tbb::parallel_for(IntervalIndex{0}, count,
                    [&](IntervalIndex offset) { statuses[offset] = write_segment(offset); });
  for (const Status& status : statuses) VOXCAST_RETURN_IF_ERROR(status);
  const FileDescriptor directory(::open(directories.front().c_str(), O_RDONLY | O_CLOEXEC));
  ::syncfs(directory.get());
  show->eviction_thread_ = std::jthread(
      [show = show.get()](const std::stop_token& token) { show->evict_periodically(token); });
  return show;
}

void PriorShow::evict_periodically(const std::stop_token& stop_token) const {
  constexpr std::size_t step_count = max_page_cache_age / eviction_interval;
  auto step_time = std::chrono::steady_clock::now();
  for (std::size_t step = 0; !stop_token.stop_requested(); ++step) {
    for (std::size_t index = step % step_count; index < segment_paths_.size(); index += step_count)
      evict_file(segment_paths_[index]);
    std::this_thread::sleep_until(step_time += eviction_interval);
  }
}

}  // namespace voxcast
