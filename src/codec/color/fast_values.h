#pragma once

#include <span>

#include "codec/color/color_vector.h"
#include "core/byte_reader.h"
#include "core/byte_writer.h"

// The values of one level in the fast form: for each channel, about one byte per nonzero value.
namespace voxcast::codec {

void write_fast_values(std::span<const Int16x4> values, Bytes& output);

// values must be 0. Fails reader if the input is invalid.
void read_fast_values(ByteReader& reader, std::span<Int16x4> values);

}  // namespace voxcast::codec
