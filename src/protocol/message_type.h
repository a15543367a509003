#pragma once

#include <cstdint>

#include "core/bytes.h"

namespace voxcast {

// The first byte of every message. A receiver ignores a type that it does not know.
enum class MessageType : std::uint8_t {
  Invalid = 0,

  // 0x01-0x3f: control messages, defined in protocol/.
  ClockPing = 0x01,
  ClockPong = 0x02,
  JoinRequest = 0x03,
  JoinResponse = 0x04,
  SessionStatus = 0x05,
  DirectoryRequest = 0x06,
  RelayList = 0x07,
  StageList = 0x08,
  PlaybackReport = 0x09,
  AccessDenial = 0x0b,
  StageProofRequest = 0x0c,
  StageProof = 0x0d,
  AudioRequest = 0x0e,
  AudioResponse = 0x0f,
  // 0x10 and 0x11 are reserved.
  PlaybackSummary = 0x12,
  RelayChangesRequest = 0x13,
  RelayChanges = 0x14,
  SourceHintRequest = 0x15,
  SourceHints = 0x16,
  // These three are defined in timeshift/.
  PartRequest = 0x18,
  PartFragment = 0x19,
  PartRefusal = 0x1a,
  TimebaseRequest = 0x20,
  TimebaseResponse = 0x21,
  SubscribeRequest = 0x22,
  PublisherStatus = 0x23,
  SeatReport = 0x24,
  SeatResponse = 0x25,
  MissingRigReport = 0x27,
  CaptureClockRequest = 0x28,
  CaptureClockResponse = 0x29,
  TimeServiceRequest = 0x2a,
  TimeServiceResponse = 0x2b,
  TilePlan = 0x2c,
  TileReport = 0x2d,
  TileEncoderList = 0x2e,
  CensusReport = 0x2f,
  ReverseOffer = 0x30,
  ReverseRequest = 0x31,
  ForwardedRequest = 0x32,
  ForwardedRequestBatch = 0x33,
  ForwardedResponse = 0x34,
  OutboundNodeList = 0x35,
  AddressedRequest = 0x36,
  SignedPayload = 0x37,
  LogRequest = 0x38,
  LogPage = 0x39,
  LogStatus = 0x3a,

  // 0x40-0x7f: media and its feedback, defined in delivery/.
  Media = 0x40,
  MediaFeedback = 0x41,
  FrameNotice = 0x42,
  FrameRequest = 0x43,

  // 0x80-0x9f: between rigs and encoders, defined in rig/.
  RigSubscribe = 0x80,
  RigHeartbeat = 0x81,
  RigImage = 0x82,
  RigAudio = 0x83,
  RigCue = 0x84,
};

inline MessageType get_message_type(ByteSpan message) {
  return message.empty() ? MessageType::Invalid : static_cast<MessageType>(message[0]);
}

// The protocol has no keyframe request, so any message that an encoder receives from a subscriber
// counts as one unless it is known to be something else.
constexpr bool may_request_keyframe(MessageType type) {
  using enum MessageType;
  return type != SubscribeRequest && type != MediaFeedback && type != TimebaseRequest &&
         type != TimebaseResponse && type != LogRequest && type != LogPage && type != LogStatus &&
         type != FrameRequest && type != TimeServiceRequest && type != TimeServiceResponse &&
         type != TilePlan && type != TileReport;
}

constexpr bool is_media_message(MessageType type) {
  return (static_cast<std::uint8_t>(type) & 0xc0) == 0x40;
}

}  // namespace voxcast
