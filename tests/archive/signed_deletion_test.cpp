#include "archive/archive_routes.h"
#include "archive/virtual_archive.h"
#include "protocol/field_serialization.h"

namespace voxcast::testing_services {
namespace {

class SignedDeletionTest : public testing::Test, protected VirtualArchive {
 protected:
  void SetUp() override {
    record_for(3s);
    clock.advance_by(2s);
  }

  static std::size_t count_files(const Node& node, std::string_view extension) {
    return std::ranges::count_if(node.disk.files,
                                 [&](const auto& file) { return file.first.ends_with(extension); });
  }

  void delete_show(const Show& show) {
    ASSERT_EQ(request_status(Role::Operator, archive_routes::delete_show, serialize_fields(show)),
              200);
  }

  const ShowEvent deletion{{stage, 0, 2}, ShowEvent::Kind::Deletion};
};

TEST_F(SignedDeletionTest, AControlNodesKeyCannotDeleteAnArchivedSecond) {
  Manifest manifest(store);
  TaskGroup tasks;
  const auto sign_deletion = [](Role role, const ShowEvent& event) {
    return *make_test_document_signer(role, "a").sign_text("deletion " + serialize_event(event));
  };
  for (const std::string& signature : {std::string(), sign_deletion(Role::Control, deletion),
                                       sign_deletion(Role::Archive, {{stage, 7, 9}})}) {
    tasks.start_task(manifest.add_event(deletion, signature));
    clock.advance_by(6s);
    for (const Node& node : nodes) ASSERT_EQ(count_files(node, ".vxs"), 3U);
  }
  store.entries.clear();
  clock.advance_by(8s);
  const auto segments = list_segments();
  ASSERT_TRUE(segments);
  EXPECT_EQ(segments->size(), 3U);

  tasks.start_task(manifest.add_event(deletion, sign_deletion(Role::Archive, deletion)));
  clock.advance_by(6s);
  for (const Node& node : nodes) EXPECT_EQ(count_files(node, ".vxs"), 0U);
}

// As for a deletion of 0.1.0, or after the expiry of the signer's certificate.
TEST_F(SignedDeletionTest, ANodeSignsTheDeletionsOnItsDiskForANodeThatMissedThem) {
  stop_node(nodes[1]);
  stop_node(nodes[2]);
  delete_show(deletion.range);
  stop_node(nodes[0]);
  ASSERT_EQ(std::erase_if(store.entries,
                          [](const auto& entry) {
                            return entry.first.find("/signatures/") != std::string::npos;
                          }),
            1U);
  start_node(nodes[1]);
  start_node(nodes[2]);
  clock.advance_by(8s);
  const auto shows = list_shows();
  ASSERT_TRUE(shows);
  EXPECT_TRUE(shows->empty());
  start_node(nodes[0]);
  clock.advance_by(8s);
  for (const Node& node : nodes) {
    EXPECT_EQ(count_files(node, ".vxs"), 0U);
    EXPECT_EQ(count_files(node, ".deleted"), 1U);
  }
}

}  // namespace
}  // namespace voxcast::testing_services
