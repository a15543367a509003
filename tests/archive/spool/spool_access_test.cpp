#include "archive/spool/spool.h"
#include "archive/virtual_archive.h"
#include "cluster/outbound/gateway_agent.h"
#include "protocol/field_serialization.h"

namespace voxcast::testing_services {
namespace {

TEST(SpoolAccess, AControlNodesKeyCannotDeleteASpooledSecond) {
  VirtualClock clock;
  MemoryDisk disk(clock);
  Spool spool(disk, {});
  TaskTimer timer;
  clock.machines = {&spool, &timer};
  for (; clock.now < TimePoint(2s); clock.advance_by(test_frame_interval)) {
    const ClusterTime time(clock.now.time_since_epoch());
    spool.record_media(clock.now, {"main", time, true, make_archive_test_layer(time, 0, 1)});
  }
  clock.advance_by(5s);
  ASSERT_EQ(spool.get_status().segment_count, 2U);

  // The control node forwards a request that no archive node has sent.
  ForwardedRequest forged_request;
  forged_request.method = "POST";
  forged_request.target = spool_routes::release_segment;
  forged_request.body = serialize_fields(SegmentKey{"main", 0});
  forged_request.peer_role = Role::Archive;
  forged_request.peer_name = "archive";
  bool is_forwarded = false;
  VirtualHttpClient::Servers servers;
  servers["control"] = [&](TimePoint, const HttpRequest& request, const HttpResponder& respond) {
    if (request.target != gateway_routes::poll_requests || std::exchange(is_forwarded, true))
      return;
    respond({.body = gateway_routes::serialize_body(ForwardedRequestBatch{{forged_request}})});
  };
  VirtualHttpClient client(clock, servers, Role::Encoder, "encoder");
  const GatewayAgent agent(client, timer,
                           {.control_addresses = {{"control"}},
                            .advertised_address = {"venue", 1},
                            .is_outbound_only = true,
                            .route_request = std::bind_front(&Spool::handle_request, &spool)});
  clock.advance_by(1s);
  ASSERT_TRUE(is_forwarded);
  EXPECT_EQ(spool.get_status().segment_count, 2U);
}

}  // namespace
}  // namespace voxcast::testing_services
