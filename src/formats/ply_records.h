#pragma once

#include <span>

#include "formats/ply_header.h"
#include "formats/text_lines.h"

namespace voxcast {

// Reads the records of a PLY body one at a time, in any encoding.
class PlyRecordReader {
 public:
  explicit PlyRecordReader(const PlyHeader& header)
      : encoding_(header.encoding),
        remaining_(header.body),
        line_number_(header.line_count),
        line_terminator_(encoding_ == PlyEncoding::Ascii ? find_line_terminator(header.body)
                                                         : '\n') {}

  // Fails if the remaining input is too small for the element's record_count.
  Status check_element_size(const PlyElement& element) const;
  // Sets one value per property. The value of a list is its size; its items are skipped.
  Status read_record(const PlyElement& element, std::span<double> values);
  // Consumes size bytes, for which check_element_size() has vouched.
  std::string_view take_bytes(std::size_t size);
  // Fails if anything but whitespace is left, which means that the header's counts are wrong.
  Status check_end() const;

 private:
  Status read_ascii_record(const PlyElement& element, std::span<double> values);
  Status read_binary_record(const PlyElement& element, std::span<double> values);

  PlyEncoding encoding_;
  std::string_view remaining_;
  std::size_t line_number_;
  char line_terminator_;
};

}  // namespace voxcast
