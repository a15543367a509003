#include "control/chunk_index.h"

#include <random>

#include <gtest/gtest.h>

namespace voxcast {
namespace {

constexpr std::size_t page_size = 1024;

std::string make_list(std::mt19937_64& random, int element_count) {
  std::string text;
  for (int index = 0; index < element_count; ++index) text += "," + std::to_string(random());
  return text;
}

TEST(ChunkIndex, AnEditLeavesMostPagesKnownAndNoneWrong) {
  for (int seed = 0; seed < 30; ++seed) {
    std::mt19937_64 random(seed);
    const std::string known_text = make_list(random, 5000);
    std::string text = known_text;
    text.replace(random() % text.size(), seed, make_list(random, seed % 3));
    const auto pages = find_known_pages(make_chunk_index(text), text.size(), page_size, known_text);
    EXPECT_GE(pages.size() + 8, text.size() / page_size) << seed;
    for (const auto& [index, page] : pages)
      ASSERT_EQ(page, text.substr(index * page_size, page_size)) << seed;
  }
}

TEST(ChunkIndex, ADamagedIndexGivesNoWrongPage) {
  for (int seed = 0; seed < 500; ++seed) {
    std::mt19937_64 random(seed);
    const std::string text = make_list(random, 200);
    std::string chunk_index = make_chunk_index(text);
    const std::size_t offset = random() % chunk_index.size();
    EXPECT_TRUE(
        find_known_pages(chunk_index.substr(0, offset), text.size(), page_size, text).empty());
    chunk_index[offset] = static_cast<char>(random());
    for (const auto& [index, page] : find_known_pages(chunk_index, text.size(), page_size, text))
      ASSERT_EQ(page, text.substr(index * page_size, page_size)) << seed;
  }
}

}  // namespace
}  // namespace voxcast
