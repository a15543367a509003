#pragma once

#include <optional>

#include "codec/encoded_frame.h"
#include "transport/transport.h"

// What each engine supplies to an EmulatedViewer.
namespace voxcast {

// One viewer's network stack, behind its emulated link.
class ViewerEndpoint : public Transport {
 public:
  // Forgets every connection without notifying the peers or the handler.
  virtual void discard_connections() = 0;
  // Rebinds the NAT: packets leave from a new port, and those sent to the old one are lost.
  virtual void change_address() = 0;
};

struct DecodeOutcome {
  bool has_succeeded = true;
  Duration cpu_duration{};  // On this host, before decoder_slowdown.
  std::optional<std::uint64_t> checksum;
};

// One viewer's decoder, real or modeled. At most one decode is outstanding.
class ViewerDecoder {
 public:
  virtual ~ViewerDecoder() = default;

  // frame stays valid until poll_outcome() has returned a value, or the viewer is destroyed.
  virtual void start_decode(int stage_index, const FrameUnits& frame) = 0;
  // Returns nothing while another thread is still decoding.
  virtual std::optional<DecodeOutcome> poll_outcome() = 0;
};

}  // namespace voxcast
