#include "control/etcd/etcd_database.h"

#include <gtest/gtest.h>

#include "runtime/file.h"

namespace voxcast {
namespace {

// Written by etcd 3.4 during a short show: under release 0.1, and with checksums.
const std::filesystem::path fixture_directory = "tests/control/etcd/fixtures";
constexpr std::size_t page_size = 4096;

TEST(EtcdDatabase, AcceptsIntactFilesAndRejectsLostPages) {
  for (const char* name : {"legacy.db", "checksummed.db"}) {
    Bytes contents = *read_file(fixture_directory / name);
    EXPECT_TRUE(verify_database(contents)) << name;
    EXPECT_FALSE(verify_database(ByteSpan(contents).first(3 * page_size))) << name;
    std::fill(contents.begin() + 2 * page_size, contents.end(), 0);
    EXPECT_FALSE(verify_database(contents)) << name;
  }
  EXPECT_FALSE(verify_database(Bytes(8 * page_size, 'x')));
}

TEST(EtcdDatabase, RejectsAChangeToAnyByteOfAKeyOrValue) {
  const std::string contents = *read_text_file(fixture_directory / "checksummed.db");
  for (const std::string text :
       {"/voxcast/archive/segments/6d61696e/", R"("state_change_time":)"}) {
    for (std::size_t offset = 0; offset < text.size(); ++offset) {
      std::string damaged = contents;
      // Free pages hold earlier copies.
      for (std::size_t index = 0; (index = damaged.find(text, index)) != std::string::npos;)
        damaged[index + offset] ^= 1;
      EXPECT_FALSE(verify_database(as_byte_span(damaged))) << text << offset;
    }
  }
}

}  // namespace
}  // namespace voxcast
