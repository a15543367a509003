#include "operator/local/cluster_directory.h"

#include <gtest/gtest.h>

#include "config/config_file.h"
#include "runtime/temporary_directory.h"

namespace voxcast {
namespace {

TEST(ClusterDirectoryTest, AcceptsTheSpoolDurationOfAnEarlierRelease) {
  const TemporaryDirectory directory;
  LocalClusterLayout layout;
  Result<ClusterConfig> config = prepare_cluster_directory(directory.get_path(), layout, true);
  ASSERT_TRUE(config);
  for (NodeConfig& node : config->nodes) node.encoder.spool_duration_s = 900;
  ASSERT_TRUE(save_config(*config));
  EXPECT_TRUE(prepare_cluster_directory(directory.get_path(), layout, true));
  ++layout.relay_count;
  EXPECT_FALSE(prepare_cluster_directory(directory.get_path(), layout, true));
}

}  // namespace
}  // namespace voxcast
