#include "harness/simulator/gate/gate_summary.h"

#include <gmock/gmock.h>

#include "runtime/file.h"
#include "runtime/temporary_directory.h"

namespace voxcast {
namespace {

using testing::HasSubstr;

GateSummary make_summary(std::initializer_list<double> bad_percents) {
  GateSummary summary;
  for (const double percent : bad_percents) {
    add_outcome(summary, "links/a", {.groups = {{"", {{"bad%", percent}}}}});
  }
  return summary;
}

TEST(GateSummary, MarginMatchesTheStudentDistribution) {
  const SampleStatistics sample = make_summary({1, 2, 3, 4, 5, 6})["links/a"]["bad%"];
  EXPECT_DOUBLE_EQ(sample.mean, 3.5);
  EXPECT_DOUBLE_EQ(sample.variance, 3.5);
  // The 99.5th percentile with 10 degrees of freedom is 3.169.
  EXPECT_NEAR(compute_difference_margin(sample, sample, 0.99), 3.169 * std::sqrt(7.0 / 6), 1e-3);
}

TEST(GateSummary, ReportsOnlyASignificantChangeForTheWorse) {
  const GateSummary baseline = make_summary({4, 5, 6, 5});
  const GateSummary worse = make_summary({9, 8, 10, 9});
  EXPECT_THAT(find_regressions(worse, baseline), testing::ElementsAre(HasSubstr("links/a: bad%")));
  EXPECT_THAT(format_gate_table(worse, baseline, false), HasSubstr("!+4.00~"));
  for (const GateSummary& summary : {make_summary({1, 0, 1, 0}), make_summary({2, 12, 3, 9})}) {
    EXPECT_THAT(find_regressions(summary, baseline), testing::IsEmpty());
    EXPECT_THAT(format_gate_table(summary, baseline, false), testing::Not(HasSubstr("!")));
  }
}

TEST(GateSummary, LoadsWhatItStoresAndRejectsOtherFiles) {
  const TemporaryDirectory directory;
  const std::string path = directory.get_path() / "gate.json";
  const std::string text = serialize_gate_summary(make_summary({1, 2, 4}));
  ASSERT_TRUE(write_file(path, as_byte_span(text)));
  EXPECT_EQ(serialize_gate_summary(*load_gate_summary(path)), text);
  for (const std::string_view invalid_text : {"", "[1]", R"({"a":{"bad%":[1]}})"}) {
    ASSERT_TRUE(write_file(path, as_byte_span(invalid_text)));
    EXPECT_FALSE(load_gate_summary(path)) << invalid_text;
  }
}

}  // namespace
}  // namespace voxcast
