#include <sys/mman.h>

#include <algorithm>
#include <deque>
#include <thread>

#include <fmt/core.h>
#include <CLI/CLI.hpp>

#include "archive/segment_cutter.h"
#include "archive/segment_merger.h"
#include "backbone/stage_subscriber.h"
#include "fanout/relay_fixture.h"
#include "runtime/clock.h"
#include "runtime/port_allocator.h"
#include "security/credentials.h"
#include "security/tickets.h"
#include "timing/duration_histogram.h"

namespace voxcast {
namespace {

const StageName stage_name = "main";
constexpr std::uint8_t tile_layer_count = 9, tile_slice_count = 8, trunk_layer_count = 2;
constexpr std::size_t base_layer_size = 4000;
constexpr int source_process_count = 4;
// All tiles publish each layer at the same time, and the last at detail_delay after the capture.
constexpr Duration layer_interval = 2ms, detail_delay = tile_layer_count * layer_interval;
constexpr Duration warmup_duration = 3s;

struct BenchmarkOptions {
  int tile_count = 20;
  int child_count = 8;
  double bitrate_mbps = 300;
  double duration_s = 5;
  // The tiles of the previous frame may still be on their way when a base layer is published.
  double base_delay_ms = 19;
};

template <typename Value>
Value get_value(Result<Value> result) {
  if (!result) throw std::runtime_error(result.error().message);
  return *std::move(result);
}

// Each layer has 1.5 times the bytes of the one below, of which the key form has 60%.
SharedLayer make_layer(const BenchmarkOptions& options, TileId tile_id, ClusterTime capture_time,
                       std::uint8_t layer_index) {
  const std::uint8_t layer_count = tile_id == 0 ? 1 : tile_layer_count;
  EncodedLayer layer{.frame_id = {1U + tile_id, capture_time},
                     .reference_time = capture_time - workload_frame_interval,
                     .layer_index = layer_index,
                     .layer_count = layer_count,
                     .full_layer_count = layer_count,
                     .tile_id = tile_id};
  const int slice_count = layer_index < trunk_layer_count ? 1 : tile_slice_count;
  const double tile_size =
      options.bitrate_mbps * 1e6 / 8 * to_seconds(workload_frame_interval) / options.tile_count;
  const auto size = static_cast<std::size_t>(tile_size * std::pow(1.5, layer_index) / 2 /
                                             (std::pow(1.5, tile_layer_count) - 1) / slice_count);
  for (int index = 0; index < slice_count; ++index) {
    EncodedSlice& slice = layer.slices.emplace_back();
    slice.key_payload.resize(tile_id == 0 ? base_layer_size : size * 6 / 10 + 1);
    if (layer_index == 0) continue;
    slice.delta_payload.resize(size * 4 / 10 + 1);
    slice.reference_slices = get_slice_bit(index);
  }
  return std::make_shared<const EncodedLayer>(std::move(layer));
}

// The network side of a node: its timebase, and a publisher or a subscriber.
class BenchmarkNode : public ConnectionHandler, private BackbonePublisher::Listener {
 public:
  BenchmarkNode(EventLoop& loop, const Membership& membership, const NodeName& name,
                const Credentials& credentials)
      : network_(
            get_value(Network::create(loop, {credentials, find_node(membership, name)->address}))),
        timebase_(*network_, name, {}),
        publisher_(*network_, *this, roots_per_region) {
    timebase_.set_membership(get_monotonic_time(), membership);
    publisher_.set_stages(membership.stages);
    publisher_.set_source_state(stage_name, SourceState::Streaming);
    network_->set_handler(*this);
  }

  void subscribe(const Membership& membership, const NodeName& name, MediaCallbacks callbacks) {
    subscriber_.emplace(*network_, timebase_, name, stage_name, std::move(callbacks));
    subscriber_->set_membership(get_monotonic_time(), membership);
  }
  void set_tile_plan(const TilePlan& plan) { publisher_.set_tile_plan(get_monotonic_time(), plan); }
  void publish_layer(TimePoint now, SharedLayer layer) {
    if (timebase_.is_synchronized())
      publisher_.publish_layer(now, timebase_.get_cluster_time(now), stage_name, std::move(layer));
  }

  void handle_connected(TimePoint now, ConnectionId connection, const PeerInfo& peer) override {
    if (timebase_.handle_connected(now, connection, peer)) return;
    if (!subscriber_ || !subscriber_->handle_connected(now, connection, peer))
      publisher_.handle_connected(connection, peer);
  }
  void handle_message(TimePoint now, ConnectionId connection, ByteSpan message) override {
    if (subscriber_ && subscriber_->handle_message(now, connection, message)) return;
    if (!timebase_.handle_message(now, connection, message))
      publisher_.handle_message(now, connection, message);
  }
  void handle_closed(TimePoint now, ConnectionId connection, const Error&) override {
    if (timebase_.handle_closed(now, connection)) return;
    if (subscriber_) subscriber_->handle_closed(now, connection);
    publisher_.handle_closed(now, connection);
  }
  void handle_timeout(TimePoint now) override {
    timebase_.handle_timeout(now);
    publisher_.handle_timeout(now);
    if (subscriber_) subscriber_->handle_timeout(now);
  }
  TimePoint get_next_timeout() const override {
    return std::min({timebase_.get_next_timeout(), publisher_.get_next_timeout(),
                     subscriber_ ? subscriber_->get_next_timeout() : no_timeout});
  }

 private:
  bool accept_subscription(const PeerInfo&, const SubscribeRequest&) override { return true; }
  void handle_subscription_change(TimePoint, const StageName&) override {}

  std::unique_ptr<Network> network_;
  Timebase timebase_;
  BackbonePublisher publisher_;
  std::optional<StageSubscriber> subscriber_;
};

// When one child had the last layer of each stream of one frame, by tile id. Zero if never.
using FrameArrivals = std::array<TimePoint, max_tile_count>;

// The nodes share the monotonic clock, at which the timebase starts.
class Benchmark {
 public:
  explicit Benchmark(const BenchmarkOptions& options)
      : options_(options),
        frame_count_(from_seconds(options.duration_s) / workload_frame_interval) {
    const CertifiedKey authority = get_value(create_certificate_authority("benchmark"));
    PortAllocator ports;
    const auto add_nodes = [&](Role role, int count) {
      for (int index = 0; index < count; ++index) {
        const NodeName name = fmt::format("{}-{:02}", get_role_name(role), index);
        membership_.nodes.push_back({.name = name,
                                     .role = role,
                                     .address = get_value(ports.allocate_address("127.0.0.1"))});
        credentials_[name] = {authority.certificate_pem,
                              get_value(issue_certificate(authority, {role, name}))};
      }
    };
    add_nodes(Role::Encoder, encoders_per_stage + options.tile_count);
    add_nodes(Role::Relay, roots_per_region + options.child_count);
    void* memory = mmap(nullptr, options.child_count * frame_count_ * sizeof(FrameArrivals),
                        PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    if (memory == MAP_FAILED) throw std::system_error(errno, std::generic_category(), "mmap");
    arrivals_ = {static_cast<FrameArrivals*>(memory), options.child_count * frame_count_};
  }

  void run_nodes() {
    first_frame_number_ = get_frame_number(get_monotonic_time() + warmup_duration);
    std::vector<std::unique_ptr<ChildProcess>> sources, relays;
    sources.reserve(source_process_count + 1);
    for (int index = 0; index <= source_process_count; ++index)
      sources.push_back(fork_server([=, this] { return run_sources(index); }));
    for (const NodeRecord* relay : rank_nodes(membership_, Role::Relay, stage_name)) {
      if (relays.size() < roots_per_region) {
        relays.push_back(fork_root(*relay));
      } else {
        const std::size_t index = relays.size() - roots_per_region;
        relays.push_back(fork_server([=, this] { return run_child(relay->name, index); }));
      }
    }
    std::this_thread::sleep_for(get_frame_time(first_frame_number_) - get_monotonic_time());
    std::vector<Duration> cpu_times;
    cpu_times.reserve(relays.size());
    for (const auto& relay : relays) cpu_times.push_back(read_cpu_time(*relay));
    std::this_thread::sleep_for(from_seconds(options_.duration_s));
    const auto get_load = [&](std::size_t index) {
      return to_seconds(read_cpu_time(*relays[index]) - cpu_times[index]) / options_.duration_s;
    };
    fmt::print("cores: roots {:.2f} and {:.2f}, a child {:.2f}\n", get_load(0), get_load(1),
               get_load(roots_per_region));
    std::this_thread::sleep_for(max_frame_age);
  }

  void print_delays() const {
    DurationHistogram base_delays;
    std::array<DurationHistogram, 3> tile_delays;
    constexpr std::array percentages = {50, 90, 100};
    std::size_t complete_count = 0;
    for (std::size_t index = 0; index < arrivals_.size(); ++index) {
      const TimePoint capture_time = get_frame_time(first_frame_number_ + index % frame_count_);
      std::vector times(arrivals_[index].begin(),
                        arrivals_[index].begin() + 1 + options_.tile_count);
      if (std::ranges::count(times, TimePoint()) > 0) continue;
      ++complete_count;
      base_delays.add_duration(times[0] - capture_time - from_milliseconds(options_.base_delay_ms));
      std::sort(times.begin() + 1, times.end());
      for (std::size_t column = 0; column < percentages.size(); ++column) {
        tile_delays[column].add_duration(
            times[(options_.tile_count * percentages[column] + 99) / 100] - capture_time -
            detail_delay);
      }
    }
    const auto describe = [](const DurationHistogram& delays) {
      return fmt::format("{:.1f}, {:.1f}", to_milliseconds(delays.get_percentile(50)),
                         to_milliseconds(delays.get_percentile(99)));
    };
    fmt::print("complete frames: {} of {}\n", complete_count, arrivals_.size());
    fmt::print(
        "ms from an encoder to a child (p50, p99): base layer {}; half of the tiles {}; "
        "90% {}; all {}\n",
        describe(base_delays), describe(tile_delays[0]), describe(tile_delays[1]),
        describe(tile_delays[2]));
  }

 private:
  // Process 0 has the base encoders, and the others share the tile encoders.
  Status run_sources(int process_index) {
    EventLoop loop;
    std::deque<std::pair<TileId, BenchmarkNode>> nodes;
    TilePlan plan{.stage = stage_name};
    const auto encoders = rank_nodes(membership_, Role::Encoder, stage_name);
    for (std::size_t index = 0; index < encoders.size(); ++index) {
      const NodeName& name = encoders[index]->name;
      const auto tile_id = static_cast<TileId>(std::max<int>(index + 1 - encoders_per_stage, 0));
      if (tile_id != 0) plan.tiles.push_back({tile_id, name});
      if (process_index != (tile_id == 0 ? 0 : 1 + tile_id % source_process_count)) continue;
      nodes.emplace_back(std::piecewise_construct, std::tuple(tile_id),
                         std::tie(loop, membership_, name, credentials_[name]));
    }
    for (auto& [tile_id, node] : nodes) {
      if (tile_id == 0) node.set_tile_plan(plan);
    }
    while (true) {
      const TimePoint capture_time = get_frame_time(get_frame_number(get_monotonic_time()) + 1);
      for (auto& [tile_id, node] : nodes) {
        for (std::uint8_t index = 0; index < (tile_id == 0 ? 1 : tile_layer_count); ++index) {
          const Duration delay = tile_id == 0 ? from_milliseconds(options_.base_delay_ms)
                                              : (index + 1) * layer_interval;
          const SharedLayer layer =
              make_layer(options_, tile_id, ClusterTime(capture_time.time_since_epoch()), index);
          loop.start_timer(capture_time + delay - get_monotonic_time(),
                           [&node, layer](TimePoint now) { node.publish_layer(now, layer); });
        }
      }
      loop.run_for(capture_time + workload_frame_interval * 3 / 4 - get_monotonic_time());
    }
  }

  std::unique_ptr<ChildProcess> fork_root(const NodeRecord& root) {
    return fork_relay({.membership = membership_,
                       .credentials = credentials_[root.name],
                       .ticket_public_key_pem = get_value(create_ticket_key_pair()).public_key_pem,
                       .name = root.name});
  }

  Status run_child(const NodeName& name, std::size_t child_index) {
    EventLoop loop;
    BenchmarkNode node(loop, membership_, name, credentials_[name]);
    std::map<std::pair<FrameNumber, TileId>, int> layer_counts;
    const auto record_layer = [&](TimePoint, const SharedLayer& layer) {
      const FrameNumber number =
          get_frame_number(TimePoint(layer->frame_id.capture_time.time_since_epoch()));
      const std::size_t index = number - first_frame_number_;
      if (index < frame_count_ && ++layer_counts[{number, layer->tile_id}] == layer->layer_count)
        arrivals_[child_index * frame_count_ + index][layer->tile_id] = get_monotonic_time();
    };
    node.subscribe(membership_, name, {record_layer, [](TimePoint, const AudioPacket&) {}});
    loop.run();
    return {};
  }

  BenchmarkOptions options_;
  std::size_t frame_count_;
  Membership membership_{.stages = {{.name = stage_name}}};
  std::map<NodeName, Credentials> credentials_;
  FrameNumber first_frame_number_ = 0;
  std::span<FrameArrivals> arrivals_;  // By child, then by frame. All processes share it.
};

// Times the work that an archive node's event loop does for one second.
void print_archive_times(const BenchmarkOptions& options) {
  SegmentCutter cutter(stage_name);
  std::vector<std::string> spool_files;
  for (TileId tile_id = 0; tile_id <= options.tile_count; ++tile_id) {
    SegmentCutter spool(stage_name);
    for (ClusterTime time; time < ClusterTime(990ms); time += workload_frame_interval) {
      for (std::uint8_t index = 0; index < (tile_id == 0 ? 1 : tile_layer_count); ++index) {
        const SharedLayer layer = make_layer(options, tile_id, time, index);
        cutter.add_layer(layer);
        spool.add_layer(layer);
      }
    }
    spool_files.push_back(serialize_segment(spool.cut_segments_with_both_forms(0)[0]).contents);
  }
  TimePoint start_time = get_monotonic_time();
  const auto take_milliseconds = [&] {
    return to_milliseconds(get_monotonic_time() - std::exchange(start_time, get_monotonic_time()));
  };
  const Segment segment = std::move(cutter.cut_segments(0)[0]);
  const double cut_ms = take_milliseconds();
  const std::size_t size = serialize_segment(segment).contents.size();
  const double serialization_ms = take_milliseconds();
  std::vector<Segment> recordings;
  recordings.reserve(spool_files.size());
  for (const std::string& file : spool_files) recordings.push_back(get_value(parse_segment(file)));
  const double parse_ms = take_milliseconds();
  merge_segments(recordings, workload_frame_interval);
  fmt::print(
      "archive, ms for a second of {:.1f} MB: cut {:.0f}, serialize {:.0f}; "
      "parse all spools {:.0f}, merge {:.0f}\n",
      static_cast<double>(size) / 1e6, cut_ms, serialization_ms, parse_ms, take_milliseconds());
}

}  // namespace
}  // namespace voxcast

int main(int argument_count, char** arguments) try {
  voxcast::BenchmarkOptions options;
  CLI::App app("Measures the path of synthetic tiles through two root relays to their children.");
  app.option_defaults()->always_capture_default();
  app.add_option("--tiles", options.tile_count)->check(CLI::Range(1, voxcast::max_tile_count - 1));
  app.add_option("--children", options.child_count)->check(CLI::Range(1, 8));
  app.add_option("--mbps", options.bitrate_mbps, "All forms of all tiles")
      ->check(CLI::Range(1.0, 2000.0));
  app.add_option("--seconds", options.duration_s, "Measured time")->check(CLI::Range(1.0, 600.0));
  app.add_option("--base-delay-ms", options.base_delay_ms,
                 "From the capture to the base layer; the tiles end at 18")
      ->check(CLI::Range(0.0, 20.0));
  CLI11_PARSE(app, argument_count, arguments);
  voxcast::Benchmark benchmark(options);
  benchmark.run_nodes();
  benchmark.print_delays();
  voxcast::print_archive_times(options);
} catch (const std::exception& exception) {
  fmt::print(stderr, "{}\n", exception.what());
  return 1;
}
