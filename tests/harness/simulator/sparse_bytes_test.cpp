#include "harness/simulator/sparse_bytes.h"

#include <gtest/gtest.h>

#include "core/random.h"

namespace voxcast::simulation {
namespace {

TEST(SparseBytes, RestoresAnyContents) {
  Random random(1);
  for (int trial = 0; trial < 1000; ++trial) {
    SparseBytes sparse;
    Bytes expected;
    for (int part_index = 0; part_index < 3; ++part_index) {
      Bytes part(1 + random.draw_index(trial % 2 ? 100 : 5000));
      for (auto count = random.draw_index(5); count > 0; --count) {
        part[random.draw_index(part.size())] = 1 + trial % 255;
      }
      sparse.append_bytes(part);
      expected.insert(expected.end(), part.begin(), part.end());
    }
    Bytes restored(sparse.get_size(), 0xff);
    sparse.copy_to({}, restored);
    ASSERT_EQ(restored, expected);
    ASSERT_LT(sparse.get_allocated_size(), 1000);
  }
}

}  // namespace
}  // namespace voxcast::simulation
