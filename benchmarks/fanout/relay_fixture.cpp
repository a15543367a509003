#include "fanout/relay_fixture.h"

#include <utility>

#include "cluster/topology.h"
#include "node/roles/threaded_relay.h"
#include "runtime/clock.h"
#include "security/tickets.h"

namespace voxcast {
namespace {

struct IdlePipeline : StagePipeline {
  void submit_frame(CapturedFrame, const FrameParameters&) override {}
};

Status serve_relay(const RelayFixtureOptions& options) {
  const NodeRecord& record = options.name.empty() ? options.membership.nodes.back()
                                                  : *find_node(options.membership, options.name);
  EventLoop loop;
  const auto network = Network::create(loop, {options.credentials, record.address});
  VOXCAST_RETURN_IF_ERROR(network);
  const auto verifier =
      create_access_verifier(options.ticket_public_key_pem, create_resume_secret());
  VOXCAST_RETURN_IF_ERROR(verifier);
  ThreadedRelay relay(loop, **network, **network, **verifier,
                      {.name = record.name, .admission = options.admission});
  VOXCAST_RETURN_IF_ERROR(relay.start_threads(options.thread_count));
  (*network)->set_handler(relay.get_node());
  relay.get_node().set_membership(get_monotonic_time(), options.membership);
  loop.run();
  return {};
}

}  // namespace

std::unique_ptr<ChildProcess> fork_relay(const RelayFixtureOptions& options) {
  return fork_server([&] { return serve_relay(options); });
}

FrameSource::FrameSource(EventLoop& loop, Network& network, const Membership& membership,
                         Duration layer_interval, LayerFactory make_layers)
    : loop_(loop),
      stage_name_(membership.stages.front().name),
      layer_interval_(layer_interval),
      make_layers_(std::move(make_layers)),
      node_(network, {.name = membership.nodes.front().name},
            [](const StageRecord&) { return std::make_unique<IdlePipeline>(); }) {
  network.set_handler(node_);
  node_.set_membership(get_monotonic_time(), membership);
  publish_frame(get_monotonic_time());
}

void FrameSource::start_audio(std::size_t payload_size) {
  const Duration now = get_monotonic_time().time_since_epoch();
  const ClusterTime capture_time(now - now % audio_packet_duration);
  loop_.start_timer(audio_packet_duration - now % audio_packet_duration, [=, this](TimePoint time) {
    node_.publish_audio(time, stage_name_, {1, capture_time, Bytes(payload_size)});
    start_audio(payload_size);
  });
}

void FrameSource::publish_frame(TimePoint now) {
  const FrameNumber number = get_frame_number(now);
  const ClusterTime capture_time(now.time_since_epoch());
  const ClusterTime reference_time = std::exchange(last_capture_time_, capture_time);
  for (EncodedLayer& content : make_layers_(number)) {
    content.frame_id = {1, capture_time};
    content.reference_time = reference_time;
    const SharedLayer layer = std::make_shared<EncodedLayer>(std::move(content));
    loop_.start_timer(layer->layer_index * layer_interval_, [this, layer](TimePoint time) {
      node_.publish_layer(time, stage_name_, layer);
    });
  }
  loop_.start_timer(get_frame_time(number + 1) - get_monotonic_time(),
                    [this](TimePoint time) { publish_frame(time); });
}

}  // namespace voxcast
