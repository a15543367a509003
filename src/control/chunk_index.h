#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>

// Lets the receiver of a JSON text reuse the parts that another text has too. Chunks end at commas
// that their context selects, so an insertion changes only the chunk that contains it.
namespace voxcast {

// Returns the size and the digest of each chunk of text. That takes about 2% of text's size.
std::string make_chunk_index(std::string_view text);

// Divides the text that chunk_index describes into pages of page_size bytes. Returns, by page
// index, those that consist of chunks of known_text. Returns none if chunk_index does not describe
// text_size bytes.
std::map<std::size_t, std::string> find_known_pages(std::string_view chunk_index,
                                                    std::size_t text_size, std::size_t page_size,
                                                    std::string_view known_text);

}  // namespace voxcast
