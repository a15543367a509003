#include "formats/vxc_records.h"

#include <gtest/gtest.h>

namespace voxcast {
namespace {

TEST(VxcRecords, AFrameWithDefaultRolesAndAnOmittedLayerIsReadable) {
  EncodedLayer layer{
      .layer_count = 2, .full_layer_count = 2, .slices = {{.key_payload = Bytes(4)}}};
  std::vector<SharedLayer> layers{std::make_shared<EncodedLayer>(layer)};
  layer.layer_index = 1;
  layer.slices[0].key_payload.clear();
  layers.push_back(std::make_shared<EncodedLayer>(layer));
  Bytes record;
  write_frame_record(layers, ByteWriter(record));
  ByteReader reader(record);
  EXPECT_EQ(read_frame_record(reader).size(), 2U);
  EXPECT_TRUE(reader.is_complete());
}

}  // namespace
}  // namespace voxcast
