#include "control/chunk_index.h"

#include <algorithm>
#include <vector>

// Inlined, so that programs that link libvoxcast.a need no libxxhash.
#define XXH_INLINE_ALL
#include <xxhash.h>

#include "core/byte_reader.h"
#include "core/byte_writer.h"

namespace voxcast {
namespace {

constexpr std::size_t mean_chunk_size = 512;

std::uint64_t compute_digest(std::string_view text) {
  return XXH3_64bits(text.data(), text.size());
}

std::vector<std::string_view> split_into_chunks(std::string_view text) {
  std::vector<std::string_view> chunks;
  for (std::size_t size = 0; !text.empty();) {
    const std::size_t end_index = std::min(text.find(',', size), text.size() - 1) + 1;
    const std::string_view element = text.substr(size, end_index - size);
    size = end_index;
    if (size < text.size() && compute_digest(element) % mean_chunk_size >= element.size()) continue;
    chunks.push_back(text.substr(0, size));
    text.remove_prefix(size);
    size = 0;
  }
  return chunks;
}

}  // namespace

std::string make_chunk_index(std::string_view text) {
  Bytes chunk_index;
  ByteWriter writer(chunk_index);
  for (const std::string_view chunk : split_into_chunks(text)) {
    writer.write_varint(chunk.size());
    writer.write<std::uint64_t>(compute_digest(chunk));
  }
  return std::string(as_string_view(chunk_index));
}

std::map<std::size_t, std::string> find_known_pages(std::string_view chunk_index,
                                                    std::size_t text_size, std::size_t page_size,
                                                    std::string_view known_text) {
  std::map<std::pair<std::size_t, std::uint64_t>, std::string_view> known_chunks;
  for (const std::string_view chunk : split_into_chunks(known_text))
    known_chunks[{chunk.size(), compute_digest(chunk)}] = chunk;

  std::string text;  // With '\0', which no JSON text contains, for each unknown byte.
  ByteReader reader(as_byte_span(chunk_index));
  while (reader.get_remaining_size() > 0) {
    const auto size = reader.read_varint<std::size_t>(text_size - text.size());
    const auto chunk = known_chunks.find({size, reader.read<std::uint64_t>()});
    if (chunk != known_chunks.end()) {
      text += chunk->second;
    } else {
      text.append(size, '\0');
    }
  }
  std::map<std::size_t, std::string> pages;
  if (reader.has_failed() || text.size() != text_size) return pages;
  for (std::size_t offset = 0; offset < text_size; offset += page_size) {
    std::string page = text.substr(offset, page_size);
    if (page.find('\0') == std::string::npos) pages[offset / page_size] = std::move(page);
  }
  return pages;
}

}  // namespace voxcast
