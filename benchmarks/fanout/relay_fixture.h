#pragma once

#include "encoder/encoder_node.h"
#include "fanout/server_process.h"
#include "fanout/workload.h"
#include "relay/relay_options.h"
#include "transport/network.h"

// A production relay in a child process, and the encoder node that feeds it.
namespace voxcast {

struct RelayFixtureOptions {
  Membership membership;  // One stage; an encoder, then a relay.
  Credentials credentials;
  std::string ticket_public_key_pem;
  AdmissionOptions admission;
  int thread_count = 1;
  NodeName name = {};  // If set, membership may have any nodes.
};

// The caller must not have other threads.
std::unique_ptr<ChildProcess> fork_relay(const RelayFixtureOptions& options);

// An encoder node without rigs. It starts the cluster timebase at the monotonic time.
class FrameSource {
 public:
  // Returns the layers of a frame. FrameSource sets their frame_id and reference_time.
  using LayerFactory = std::function<std::vector<EncodedLayer>(FrameNumber number)>;

  FrameSource(EventLoop& loop, Network& network, const Membership& membership,
              Duration layer_interval, LayerFactory make_layers);

  // Also publishes a packet of payload_size bytes in each audio_packet_duration.
  void start_audio(std::size_t payload_size);

 private:
  void publish_frame(TimePoint now);

  EventLoop& loop_;
  StageName stage_name_;
  Duration layer_interval_;
  LayerFactory make_layers_;
  EncoderNode node_;
  ClusterTime last_capture_time_;
};

}  // namespace voxcast
