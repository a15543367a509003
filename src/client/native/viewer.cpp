#include "client/native/viewer.h"

#include <mutex>
#include <random>
#include <thread>

#include <fmt/format.h>

#include "audio/opus_codec.h"
#include "audio/playout/audio_player.h"
#include "client/native/atomic_snapshot.h"
#include "client/native/cue_exchange.h"
#include "client/native/frame_exchange.h"
#include "client/refusal_text.h"
#include "client/viewer_client.h"
#include "codec/frame_decoder.h"
#include "runtime/clock.h"
#include "runtime/decode_threads.h"
#include "runtime/platform.h"
#include "security/access_verifier.h"
#include "transport/client_network.h"
#include "transport/resolver.h"

namespace voxcast {
namespace {

// The network thread exchanges controls, status and audio with the application this often.
constexpr Duration exchange_interval = audio_decode_interval / 2;
constexpr Duration max_audio_output_delay = 3s;  // Covers network speakers.

struct StageRequest {
  std::uint32_t request_count = 0;
  std::array<char, max_name_size + 1> stage{};
};

// The latest call of seek_to() or return_to_live(), in one lock-free word.
struct SeekRequest {
  enum Kind : std::uint8_t { None, Seek, ReturnToLive };
  std::uint64_t kind : 2 = None, origin : 2 = 0, offset_us : 60 = 0;
};
enum class PauseRequest : std::uint8_t { None, Pause, Resume };

struct FrameDisplay {
  ClusterTime capture_time;
  Duration age{};
  std::uint32_t playback_epoch = 0;
};

Status validate_options(const ViewerOptions& options) {
  if (options.relay_addresses.empty()) {
    return make_error(ErrorCode::InvalidInput, "at least one relay address is required");
  }
  if (options.ticket.empty() || options.ticket.size() > max_token_size) {
    const JoinResult cause =
        options.ticket.empty() ? JoinResult::TicketMalformed : JoinResult::TicketTooLong;
    return make_error(ErrorCode::InvalidInput,
                      fmt::format("ticket has {} bytes: {}", options.ticket.size(),
                                  describe_refusal(cause, options.stage)));
  }
  if (options.stage.size() > max_name_size) {
    return make_error(ErrorCode::InvalidInput,
                      fmt::format("stage has {} bytes; expected at most {}", options.stage.size(),
                                  max_name_size));
  }
  return {};
}

// Each address of the show's name is a relay of its own. The name comes last, for a later lookup.
ViewerOptions expand_show_address(ViewerOptions options, const ResolvedAddresses& addresses) {
  if (!addresses || addresses->size() == 1) return options;
  for (const SocketAddress& address : *addresses)
    options.relay_addresses.insert(options.relay_addresses.end() - 1, to_address(address));
  return options;
}

// For a viewer that contacts no relay.
Transport& get_null_transport() {
  class NullTransport final : public Transport {
    ConnectionId open_connection(TimePoint, const Address&, TransportKind, Role) override {
      return 0;
    }
    void send_message(ConnectionId, std::span<const ByteSpan>) override {}
    void close_connection(ConnectionId) override {}
    std::size_t get_queued_size(ConnectionId) const override { return 0; }
  };
  static NullTransport transport;
  return transport;
}

Status decode_to_buffer(FrameDecoder& decoder, const FrameUnits& frame, const Executor& executor,
                        VertexBuffer& buffer) {
  const Result<VoxelGrid> grid = read_voxel_grid(frame.units.front().payload);
  VOXCAST_RETURN_IF_ERROR(grid);
  buffer.storage.resize(std::max(buffer.storage.size(), get_max_point_count(frame)));
  const Result<std::size_t> point_count =
      decoder.decode(frame, std::span(buffer.storage), executor);
  VOXCAST_RETURN_IF_ERROR(point_count);
  buffer.point_count = *point_count;
  buffer.voxel_size = static_cast<float>(grid->voxel_size);
  return {};
}

class ThreadedViewer final : public Viewer, EventLoop::Flushable {
 public:
  ~ThreadedViewer() override {
    if (!network_thread_.joinable()) return;
    decode_loop_.stop();
    decode_thread_.join();
    network_loop_.post([this](TimePoint) {
      if (client_) client_->leave();
    });
    network_loop_.stop();
    network_thread_.join();
  }

  Status start_threads(ViewerOptions options, const std::string& ca_certificate_pem) {
    auto network = ClientNetwork::create(network_loop_, ca_certificate_pem);
    VOXCAST_RETURN_IF_ERROR(network);
    network_ = *std::move(network);
    network_loop_.post([this, options = std::move(options)](TimePoint) {
      if (options.relay_addresses.size() > 1) return start_client(options);
      resolve_address(network_loop_, options.relay_addresses.front(),
                      [this, options](const ResolvedAddresses& addresses) {
                        start_client(expand_show_address(options, addresses));
                      });
    });
    run_loops();
    return {};
  }

  Status open_recording(const ReaderFactory& create_reader, const SeekTarget& start_position) {
    auto reader = create_reader([this](PartReadResult result) {
      network_loop_.post([this, result = std::move(result)](TimePoint now) mutable {
        client_->handle_read_result(now, std::move(result));
      });
    });
    VOXCAST_RETURN_IF_ERROR(reader);
    part_reader_ = *std::move(reader);
    network_loop_.post([this, start_position](TimePoint) {
      start_client({.start_position = start_position, .part_reader = part_reader_.get()});
    });
    run_loops();
    return {};
  }

  const DisplayedFrame* select_frame(TimePoint display_time) override {
    const TimePoint now = get_monotonic_time();
    display_time = std::max(now, display_time);
    display_lead_ = display_time - now;
    const DisplayedFrame* frame = frames_.select_frame(now, display_time);
    if (frame != nullptr && frame->is_new) {
      const ScheduledFrame& description = frame->description;
      last_display_.store({description.frame_id.capture_time,
                           display_time - description.local_capture_time,
                           get_playback_epoch(description)});
    }
    return frame;
  }

  std::optional<DisplayedCue> poll_cue() override {
    const FrameDisplay display = last_display_.load();
    return cues_.poll_cue(display.playback_epoch, display.capture_time);
  }

  std::optional<ClusterTime> pull_audio(TimePoint output_time, std::span<float> output) override {
    audio_output_delay_ =
        std::clamp(output_time - get_monotonic_time(), Duration{}, max_audio_output_delay);
    audio_pull_duration_ =
        Duration(1s) * std::ssize(output) / (audio_sample_rate_hz * audio_channel_count);
    const std::optional<Duration> offset = playout_offset_.load();
    if (!offset) {
      std::ranges::fill(output, 0.0F);
      return std::nullopt;
    }
    const AudioPullResult result =
        audio_.pull_samples(ClusterTime(output_time.time_since_epoch() + *offset), output);
    return result.has_audio ? std::optional(result.capture_time) : std::nullopt;
  }

  void switch_stage(std::string_view stage) override {
    StageRequest request{stage_request_.load().request_count + 1};
    copy_text(stage, request.stage);
    stage_request_.store(request);
  }

  void seek_to(const SeekTarget& target) override {
    seek_request_ = {SeekRequest::Seek, static_cast<std::uint64_t>(target.origin),
                     static_cast<std::uint64_t>(target.offset.count())};
  }
  void set_paused(bool is_paused) override {
    pause_request_ = is_paused ? PauseRequest::Pause : PauseRequest::Resume;
  }
  void return_to_live() override {
    pause_request_ = PauseRequest::None;
    seek_request_ = {SeekRequest::ReturnToLive};
  }

  void set_head_pose(const std::optional<HeadPose>& head_pose) override {
    head_pose_.store(head_pose);
  }
  void set_bandwidth_limit(double megabits_per_second) override {
    bandwidth_limit_mbps_ = megabits_per_second;
  }
  void set_max_point_count(std::uint32_t point_count) override { max_point_count_ = point_count; }
  void set_decode_thread_count(std::uint32_t thread_count) override {
    decode_thread_count_ =
        thread_count == 0
            ? default_decode_thread_count_
            : static_cast<int>(std::min<std::uint32_t>(thread_count, max_decode_thread_count));
  }
  ViewerStatus get_status() const override { return status_.load(); }

  std::vector<StageListEntry> get_stages() const override {
    const std::scoped_lock lock(stages_mutex_);
    return stages_;
  }

 private:
  void run_loops() {
    decode_thread_ = std::thread([this] { decode_loop_.run(); });
    network_thread_ = std::thread([this] { network_loop_.run(); });
  }

  void start_client(ViewerOptions options) {
    client_.emplace(network_ ? *network_ : get_null_transport(), std::move(options));
    if (network_) network_->set_handler(*client_);
    network_loop_.add_state_machine(*client_);
    network_loop_.add_flushable(*this);
    network_loop_.start_periodic_timer(exchange_interval, [this](TimePoint now) {
      apply_controls(now);
      decode_audio(now);
      publish_status();
    });
    client_->start(get_monotonic_time());
  }

  // Runs after each batch of network input, and starts the decode job that is due.
  void flush_output() override {
    if (!frames_.can_publish()) return;
    const FrameUnits* job = client_->poll_decode_job(get_monotonic_time());
    if (!job) return;
    // The decode thread's wait for a CPU delays the frame as much as the decode itself.
    const TimePoint start_time = get_monotonic_time();
    decode_loop_.post([this, job, start_time, &buffer = frames_.acquire_buffer()](TimePoint) {
      const bool has_succeeded{decode_to_buffer(decoder_, *job, update_decode_threads(), buffer)};
      const Duration duration = get_monotonic_time() - start_time;
      network_loop_.post([this, has_succeeded, duration](TimePoint now) {
        const auto frame = client_->handle_decode_result(now, has_succeeded, duration);
        publish_status();
        if (!frame) return;
        for (const ReceivedCue& cue : client_->get_decoded_cues()) cues_.add_cue(*frame, cue);
        frames_.publish_frame(*frame);
      });
    });
  }

  // Runs on the decode thread.
  const Executor& update_decode_threads() {
    const int thread_count = decode_thread_count_;
    if (!decode_threads_ || decode_threads_->get_executor().thread_count != thread_count)
      decode_threads_.emplace(thread_count);
    return decode_threads_->get_executor();
  }

  void apply_controls(TimePoint now) {
    const StageRequest request = stage_request_.load();
    while (client_->get_statistics().stage_switch_count != request.request_count) {
      client_->switch_stage(now, request.stage.data());
    }
    const SeekRequest seek = seek_request_.exchange({});
    if (seek.kind == SeekRequest::ReturnToLive) client_->return_to_live(now);
    if (seek.kind == SeekRequest::Seek) {
      client_->seek_to(now, {static_cast<SeekOrigin>(seek.origin),
                             Duration(static_cast<Duration::rep>(seek.offset_us))});
    }
    if (const PauseRequest pause = pause_request_.exchange({}); pause != PauseRequest::None)
      client_->set_paused(now, pause == PauseRequest::Pause);
    client_->set_head_pose(now, head_pose_.load());
    client_->set_bandwidth_limit(now, bandwidth_limit_mbps_);
    client_->set_max_point_count(max_point_count_);
    client_->set_display_lead(display_lead_);
    const FrameDisplay display = last_display_.load();
    client_->record_display(display.capture_time, display.age);
  }

  void decode_audio(TimePoint now) {
    const ViewerState state = client_->get_state();
    const ViewerStatistics& statistics = client_->get_statistics();
    const std::optional<ClusterTime> position = client_->get_playout_position(now);
    if (std::exchange(audio_seek_count_, statistics.seek_count) != statistics.seek_count ||
        (!statistics.is_live && !position) || client_->get_stage() != audio_stage_ ||
        state == ViewerState::OffAir || state == ViewerState::Ended) {
      audio_stage_ = client_->get_stage();
      audio_.clear_packets();
    }
    if (const Duration pull_duration = audio_pull_duration_; pull_duration > 0us) {
      client_->set_audio_output_delay(audio_output_delay_.load() + pull_duration);
    }
    while (const auto packet = client_->poll_audio_packet()) audio_.add_packet(*packet);
    if (!position) return playout_offset_.store(std::nullopt);
    playout_offset_.store(position->time_since_epoch() - now.time_since_epoch());
    audio_.decode_packets(*position + audio_output_delay_.load());
  }

  void publish_status() {
    ViewerStatus status{
        .statistics = client_->get_statistics(),
        .played_audio_packet_count = audio_.get_statistics().played_packet_count,
        .concealed_audio_packet_count = audio_.get_statistics().concealed_packet_count,
        .refusal_cause = client_->get_refusal_cause()};
    copy_text(client_->get_stage(), status.stage);
    copy_text(client_->get_relay_name(), status.relay);
    copy_text(client_->get_last_error(), status.last_error);
    status_.store(status);
    if (stages_ == client_->get_stages()) return;
    const std::scoped_lock lock(stages_mutex_);
    stages_ = client_->get_stages();
  }

  PreciseTimerScope precise_timers_;

  // Network thread.
  EventLoop network_loop_;
  std::unique_ptr<ClientNetwork> network_;
  std::optional<ViewerClient> client_;
  StageName audio_stage_;
  std::uint32_t audio_seek_count_ = 0;
  std::unique_ptr<PartReader> part_reader_;

  // Decode thread.
  EventLoop decode_loop_;
  FrameDecoder decoder_;
  std::optional<DecodeThreads> decode_threads_;

  // Shared with the application's threads.
  FrameExchange frames_;
  CueExchange cues_;
  AudioPlayer audio_{make_opus_decoder()};
  AtomicSnapshot<ViewerStatus> status_;
  AtomicSnapshot<StageRequest> stage_request_;
  std::atomic<SeekRequest> seek_request_{};
  std::atomic<PauseRequest> pause_request_{};
  AtomicSnapshot<FrameDisplay> last_display_;
  AtomicSnapshot<std::optional<HeadPose>> head_pose_;
  AtomicSnapshot<std::optional<Duration>> playout_offset_;  // Playout position minus local time.
  std::atomic<Duration> display_lead_{};
  std::atomic<Duration> audio_output_delay_{};
  std::atomic<Duration> audio_pull_duration_{};
  std::atomic<double> bandwidth_limit_mbps_ = 0;
  std::atomic<std::uint32_t> max_point_count_ = 0;
  const int default_decode_thread_count_ = get_default_decode_thread_count();
  std::atomic<int> decode_thread_count_ = default_decode_thread_count_;
  mutable std::mutex stages_mutex_;
  std::vector<StageListEntry> stages_;

  std::thread decode_thread_;
  std::thread network_thread_;
};

}  // namespace

Result<std::unique_ptr<Viewer>> Viewer::connect(ViewerOptions options,
                                                const std::string& ca_certificate_pem) {
  // A ticket that was read from a file may have a line ending or a byte order mark.
  std::erase_if(options.ticket,
                [](unsigned char character) { return character <= ' ' || character > '~'; });
  VOXCAST_RETURN_IF_ERROR(validate_options(options));
  std::random_device device;
  options.seed = std::uniform_int_distribution<std::uint64_t>()(device);
  auto viewer = std::make_unique<ThreadedViewer>();
  VOXCAST_RETURN_IF_ERROR(viewer->start_threads(std::move(options), ca_certificate_pem));
  return std::unique_ptr<Viewer>(std::move(viewer));
}

Result<std::unique_ptr<Viewer>> Viewer::open(const ReaderFactory& create_reader,
                                             const SeekTarget& start_position) {
  auto viewer = std::make_unique<ThreadedViewer>();
  VOXCAST_RETURN_IF_ERROR(viewer->open_recording(create_reader, start_position));
  return std::unique_ptr<Viewer>(std::move(viewer));
}

void copy_text(std::string_view text, std::span<char> output) {
  output[text.copy(output.data(), output.size() - 1)] = '\0';
}

}  // namespace voxcast
