#pragma once

#include <functional>
#include <string_view>

#include <gtest/gtest-spi.h>

namespace voxcast {

// Runs check, which shows an open bug of docs/known-issues.md by failing an assertion on the
// calling thread. The test is then reported as skipped. It fails if check passes, so that a fix
// removes the marker.
inline void expect_failure(std::string_view bug_id, const std::function<void()>& check) {
  testing::TestPartResultArray results;
  {
    const testing::ScopedFakeTestPartResultReporter reporter(&results);
    check();
  }
  for (int index = 0; index < results.size(); ++index) {
    const testing::TestPartResult& result = results.GetTestPartResult(index);
    if (result.failed()) GTEST_SKIP() << "expected failure " << bug_id << ": " << result.message();
  }
  ADD_FAILURE() << bug_id << " is marked as an expected failure, but its check passes";
}

}  // namespace voxcast

// Adds the caller's location to the result.
#define VOXCAST_EXPECT_FAILURE(bug_id, ...)         \
  do {                                              \
    SCOPED_TRACE(bug_id);                           \
    ::voxcast::expect_failure(bug_id, __VA_ARGS__); \
  } while (false)
