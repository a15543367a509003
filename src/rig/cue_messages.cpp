#include "rig/cue_messages.h"

#include <algorithm>
#include <cctype>

#include <fmt/format.h>
#include <boost/locale/encoding_utf.hpp>

#include "control/membership_json.h"
#include "protocol/message_type.h"

namespace voxcast {

Status validate_cue(const Cue& cue) {
  const auto is_allowed = [](unsigned char character) {
    return character < 0x80 &&
           (std::isalnum(character) || character == '-' || character == '_' || character == '.');
  };
  std::string problem;
  if (cue.channel.empty() || cue.channel.size() > max_cue_channel_size ||
      !std::ranges::all_of(cue.channel, is_allowed)) {
    problem = fmt::format("channel {} must be 1 to {} ASCII letters, digits, '-', '_' or '.'",
                          quote_text(cue.channel), max_cue_channel_size);
  } else if (cue.text.size() > max_cue_text_size) {
    problem = fmt::format("text has {} bytes, more than {}", cue.text.size(), max_cue_text_size);
  } else if (boost::locale::conv::utf_to_utf<char>(cue.text) != cue.text ||
             cue.text.find('\0') != std::string::npos) {
    problem = "text must be UTF-8 without a NUL character";
  } else if (cue.duration < 0us || cue.duration > max_cue_duration) {
    problem = fmt::format("duration {} s must be from 0 to {} s", to_seconds(cue.duration),
                          to_seconds(max_cue_duration));
  }
  return problem.empty() ? Status() : make_error(ErrorCode::InvalidInput, "the cue's " + problem);
}

Bytes make_rig_cue_message(const Cue& cue) {
  Bytes message{static_cast<std::uint8_t>(MessageType::RigCue)};
  ByteWriter writer(message);
  write_cue(writer, cue);
  return message;
}

std::optional<Cue> parse_rig_cue_message(ByteSpan message) {
  if (get_message_type(message) != MessageType::RigCue) return std::nullopt;
  ByteReader reader(message.subspan(1));
  Cue cue = read_cue(reader);
  if (!reader.is_complete() || !validate_cue(cue)) return std::nullopt;
  return cue;
}

}  // namespace voxcast
