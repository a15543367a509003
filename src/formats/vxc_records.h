#pragma once

#include <span>
#include <vector>

#include "codec/encoded_frame.h"
#include "core/audio_packet.h"
#include "core/byte_reader.h"
#include "core/byte_writer.h"

// The serialized frames and audio packets of .vxc files and archive segments. The readers accept
// untrusted input and fail the ByteReader if it is invalid. Checksums are the container's job.
namespace voxcast {

// layers is a non-empty prefix of one frame's layers. Every payload that is present is written.
void write_frame_record(std::span<const SharedLayer> layers, ByteWriter writer);
std::vector<SharedLayer> read_frame_record(ByteReader& reader);

void write_audio_record(const AudioPacket& packet, ByteWriter writer);
AudioPacket read_audio_record(ByteReader& reader);

}  // namespace voxcast
