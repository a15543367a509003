#include "harness/loadtest/browser/page_recorder.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

namespace voxcast {
namespace {

struct PageRecorderTest : testing::Test {
  void report_status(RunTime time, const char* state, const char* relay = "") {
    recorder.handle_event(time, {{"type", "status"}, {"state", state}, {"relay", relay}});
  }

  Plan plan{.nodes = {{.name = "relay-1"}}, .viewers = {{.contact_node_indices = {0}}}};
  ViewerRecord record;
  PageRecorder recorder{1s, plan, record};
};

TEST_F(PageRecorderTest, RecordsARefusalAnAdmissionAndAnEviction) {
  recorder.handle_event(2s, {{"type", "start"}});
  report_status(3s, "connecting");
  report_status(4s, "full");
  report_status(5s, "connecting", "relay-1");
  report_status(6s, "interrupted");
  report_status(7s, "full");
  recorder.finish_session(8s);
  EXPECT_EQ(record.sessions.at(0), (SessionRecord{{2s, 8s}, 4s, 2s, 5s, 4s, 7s}));
}

TEST_F(PageRecorderTest, APageThatNeverLoadsIsASessionWithoutAdmission) {
  recorder.finish_session(8s);
  EXPECT_EQ(record.sessions.at(0), (SessionRecord{{1s, 8s}}));
}

TEST_F(PageRecorderTest, ADisplayedFrameThatWasNeverDecodedIsInvalid) {
  recorder.handle_event(2s, {{"type", "display"}});
  EXPECT_FALSE(record.frames.decode_records().at(0).has_complete_references);
}

}  // namespace
}  // namespace voxcast
