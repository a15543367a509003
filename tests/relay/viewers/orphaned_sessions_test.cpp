#include "relay/viewers/orphaned_sessions.h"

#include <gmock/gmock.h>

#include "delivery/test_media.h"

namespace voxcast {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class OrphanedSessionsTest : public testing::Test {
 protected:
  // The reservation keeps the results of add_session() valid.
  void SetUp() override { sessions.reserve(4); }

  ViewerSession& add_session(const std::string& ticket_id, const std::string& host,
                             Duration connect_time) {
    return sessions[sessions.size()] = {
               .host = host,
               .connect_time = TimePoint(connect_time),
               .receive_time = TimePoint(5s),
               .sender = sender.get(),
               .access = {.grant = ResumeGrant{.ticket = {.id = ticket_id}}}};
  }
  std::vector<ViewerSession*> update_sessions() {
    return update_orphaned_sessions(TimePoint(5s), sessions);
  }

  CallbackTransport transport{[](const Bytes&) {}};
  FrameStore store;
  std::unique_ptr<MediaSender> sender = make_media_sender(transport, 1, store, {});
  SessionMap sessions;
};

TEST_F(OrphanedSessionsTest, OverdueSessionOfAReturnedDeviceIsOrphanedUntilItsNextMessage) {
  ViewerSession& session = add_session("ticket", "192.0.2.1", 0s);
  session.receive_time = TimePoint(2s);
  add_session("ticket", "192.0.2.1", 3s);
  EXPECT_THAT(update_sessions(), ElementsAre(&session));
  EXPECT_TRUE(session.is_orphaned);
  session.receive_time = TimePoint(5s);
  EXPECT_THAT(update_sessions(), ElementsAre(&session));
  EXPECT_FALSE(session.is_orphaned);
}

TEST_F(OrphanedSessionsTest, OtherDevicesAndEarlierSessionsDoNotCount) {
  add_session("ticket", "192.0.2.1", 0s).receive_time = TimePoint(2s);
  add_session("other", "192.0.2.1", 3s);
  add_session("ticket", "192.0.2.2", 3s);
  add_session("ticket", "192.0.2.1", 1s);
  EXPECT_THAT(update_sessions(), IsEmpty());
}

}  // namespace
}  // namespace voxcast
