#include <cstdlib>

#include "delivery/wire/frame_messages.h"
#include "protocol/audio_messages.h"
#include "protocol/capture_clock.h"
#include "protocol/clock_estimator.h"
#include "protocol/node_messages.h"
#include "protocol/outbound_messages.h"
#include "protocol/relay_changes.h"
#include "protocol/seat_messages.h"
#include "protocol/source_hints.h"
#include "protocol/tile_messages.h"

namespace voxcast {
namespace {

// Whatever parses must serialize to bytes that parse to the same message.
template <typename Message>
void check_round_trip(ByteSpan input) {
  const auto message = parse_message<Message>(input);
  if (!message) return;
  const Bytes bytes = serialize_message(*message);
  const auto parsed = parse_message<Message>(bytes);
  if (!parsed || serialize_message(*parsed) != bytes) std::abort();
}

template <typename... Message>
void check_round_trips(ByteSpan input) {
  (check_round_trip<Message>(input), ...);
}

void check_clock_estimator(ByteSpan input) {
  const auto pong = parse_message<ClockPong>(input);
  if (!pong) return;
  const TimePoint now(1h);
  ClockEstimator estimator;
  estimator.add_sample(now, {now - 10ms, ClusterTime(1000h)});
  estimator.add_sample(now, pong->clock);
  if (estimator.get_error_bound(now) < 0us) std::abort();
  if (estimator.get_local_time(estimator.get_cluster_time(now)) != now) std::abort();
}

}  // namespace
}  // namespace voxcast

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace voxcast;
  check_round_trips<ClockPing, ClockPong, JoinRequest, JoinResponse, SessionStatus,
                    DirectoryRequest, RelayList, StageList, PlaybackReport, PlaybackSummary,
                    AccessDenial, StageProofRequest, StageProof, SeatReport, SeatResponse,
                    TimebaseRequest, TimebaseResponse, SubscribeRequest, PublisherStatus,
                    MissingRigReport, CaptureClockRequest, CaptureClockResponse, TimeServiceRequest,
                    TimeServiceResponse>({data, size});
  check_round_trips<ReverseOffer, ReverseRequest, ForwardedRequest, ForwardedRequestBatch,
                    ForwardedResponse, OutboundNodeList, AddressedRequest, SignedPayload>(
      {data, size});
  check_round_trips<FrameNotice, FrameRequest, TileEncoderList, TilePlan, TileReport>({data, size});
  check_round_trips<AudioRequest, AudioResponse>({data, size});
  check_round_trips<RelayChangesRequest, RelayChanges, SourceHintRequest, SourceHints,
                    CensusReport>({data, size});
  check_clock_estimator({data, size});
  return 0;
}
