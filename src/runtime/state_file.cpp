#include "runtime/state_file.h"

// Inlined, so that programs that link libvoxcast.a need no libxxhash.
#define XXH_INLINE_ALL
#include <fmt/format.h>
#include <xxhash.h>

#include "runtime/file.h"

namespace voxcast {
namespace {

constexpr std::string_view trailer = "}\n";
constexpr std::string_view contents_key = R"("contents":)";

std::string format_header(std::string_view contents, std::string_view outer_members) {
  const std::string text = std::string(outer_members).append(contents);
  return fmt::format(R"({{"checksum":"{:016x}",)", XXH3_64bits(text.data(), text.size()));
}

}  // namespace

std::string format_state_file(std::string_view contents) {
  return fmt::format("{}{}{}{}", format_header(contents, ""), contents_key, contents, trailer);
}

Result<std::string_view> parse_state_file(std::string_view text) {
  const std::size_t header_size = format_header("", "").size();
  const std::size_t key_index = text.find(contents_key, header_size);
  if (key_index != std::string_view::npos && text.ends_with(trailer)) {
    std::string_view contents = text.substr(key_index + contents_key.size());
    contents.remove_suffix(trailer.size());
    if (text.starts_with(format_header(contents, text.substr(0, key_index).substr(header_size))))
      return contents;
  }
  return make_error(ErrorCode::Corrupt,
                    fmt::format("state file of {} bytes fails its checksum", text.size()));
}

Status write_state_file(const std::filesystem::path& path, std::string_view contents) {
  return write_file(path, as_byte_span(format_state_file(contents)));
}

Result<StateFile> read_state_file(const std::filesystem::path& path,
                                  const std::function<bool(std::string_view)>& is_legacy_format) {
  const Result<std::string> text = read_text_file(path);
  VOXCAST_RETURN_IF_ERROR(text);
  const Result<std::string_view> contents = parse_state_file(*text);
  if (contents) {
    return StateFile{.contents = std::string(*contents),
                     .has_outer_members = text->find(contents_key) > format_header("", "").size()};
  }
  if (is_legacy_format && is_legacy_format(*text)) return StateFile{*text, false};
  const Result<std::filesystem::path> new_path = quarantine_path(path);
  VOXCAST_RETURN_IF_ERROR(new_path);
  return make_error(ErrorCode::Corrupt, fmt::format("{} fails its checksum; moved it to {}",
                                                    path.string(), new_path->string()));
}

Result<std::filesystem::path> quarantine_path(const std::filesystem::path& path) {
  std::filesystem::path new_path;
  std::error_code error;
  for (int number = 1; new_path.empty() || std::filesystem::exists(new_path, error); ++number)
    new_path = fmt::format("{}.damaged-{}", path.string(), number);
  if (rename(path.c_str(), new_path.c_str()) != 0)
    return make_errno_error(fmt::format("rename {} to {}", path.string(), new_path.string()));
  VOXCAST_RETURN_IF_ERROR(sync_directory(path.parent_path()));
  return new_path;
}

}  // namespace voxcast
