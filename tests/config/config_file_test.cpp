#include "config/config_file.h"

#include <gmock/gmock.h>

#include "control/membership_json.h"
#include "control/stage_record.h"
#include "runtime/file.h"
#include "runtime/temporary_directory.h"

namespace voxcast {
namespace {

const std::string relay_table = "[nodes.edge]\nrole = 'relay'\nlisten = '10.0.0.1:7400'\n";

class ConfigFileTest : public testing::Test {
 protected:
  Result<ClusterConfig> load_text(const std::string& text) {
    EXPECT_TRUE(write_file(directory / "voxcast.toml", as_byte_span(text), {.is_durable = false}));
    return load_config(directory / "voxcast.toml");
  }

  TemporaryDirectory directory;
};

TEST_F(ConfigFileTest, RoundTripsNamesAndPaths) {
  const Result<ClusterConfig> config = load_text(
      "data_directory = '/srv/voxcast'\n[stages.\"B\xc3\xbchne <1> \\\"a.b\\\" it's\"]\nvolume_m = "
      "[6, 5.5, 3]\n" +
      relay_table +
      "web_listen = '[::1]:443'\nweb_certificate = 'tls/a.crt'\nweb_private_key = 'tls/a.key'\n");
  ASSERT_TRUE(config) << config.error().message;
  const Result<ClusterConfig> reloaded = load_text(format_config(*config));
  ASSERT_TRUE(reloaded) << reloaded.error().message;
  EXPECT_EQ(reloaded->data_directory, "/srv/voxcast");
  EXPECT_EQ(reloaded->stages.at(0).name, "B\xc3\xbchne <1> \"a.b\" it's");
  EXPECT_EQ(reloaded->stages[0].volume_m[1], 5.5);
  EXPECT_EQ(reloaded->nodes.at(0).relay.web_certificate, directory / "tls/a.crt");
  EXPECT_EQ(make_node_record(reloaded->nodes[0]).web_url, "https://[::1]:443");
}

TEST_F(ConfigFileTest, RoundTripsPriorityBoxesThroughTheFileAndTheMembership) {
  const Result<ClusterConfig> config = load_text(
      "[stages.main]\npriority_boxes = [{from_m = [1, 2, 3], to_m = [-1, 0, 0.5]},\n"
      "{from_m = [0, 0, 0], to_m = [1, 1, 1], priority = 9}]\n" +
      relay_table);
  ASSERT_TRUE(config) << config.error().message;
  const std::vector<StagePriorityBox> expected = {{{1, 2, 3}, {-1, 0, 0.5}, 4}, {{}, {1, 1, 1}, 9}};
  const Result<ClusterConfig> reloaded = load_text(format_config(*config));
  ASSERT_TRUE(reloaded) << reloaded.error().message;
  const StageRecord& stage = reloaded->stages.at(0);
  EXPECT_EQ(stage.priority_boxes, expected);
  EXPECT_EQ(parse_membership_json<StageRecord>(format_membership_json(stage))->priority_boxes,
            expected);
  EXPECT_FALSE(has_same_settings(stage, {}));
}

TEST_F(ConfigFileTest, WritesAStageNameWithAnyPrintableCharacter) {
  ClusterConfig config = *load_text("[stages.main]\n");
  for (char character = ' '; character <= '~'; ++character) {
    config.stages.at(0).name = {'a', character, 'b'};
    const Result<ClusterConfig> reloaded = load_text(format_config(config));
    ASSERT_TRUE(reloaded) << reloaded.error().message;
    EXPECT_EQ(reloaded->stages.at(0).name, config.stages[0].name);
  }
}

// Enrolled relays receive the formatted file, and those of 0.1.0 reject spool_duration_s = 0.
TEST_F(ConfigFileTest, WritesASpoolDurationOnlyIfItIsALimit) {
  const std::string table = "[nodes.e]\nrole = 'encoder'\nlisten = '10.0.0.1:7400'\n";
  EXPECT_EQ(format_config(*load_text(table)).find("spool_duration_s"), std::string::npos);
  const std::string text = format_config(*load_text(table + "spool_duration_s = 60"));
  EXPECT_EQ(load_text(text)->nodes.at(0).encoder.spool_duration_s, 60);
}

TEST_F(ConfigFileTest, BrowsersReachAWildcardWebPortAtTheAdvertisedHost) {
  const auto config =
      load_text(relay_table + "advertise = 'edge.example:7400'\nweb_listen = '0.0.0.0:8400'");
  EXPECT_EQ(make_node_record(config->nodes.at(0)).web_url, "http://edge.example:8400");
}

TEST_F(ConfigFileTest, AStageStartsOffAirByDefault) {
  EXPECT_EQ(load_text("[stages.main]\n")->stages.at(0).state, StageState::Rehearsal);
}

TEST_F(ConfigFileTest, AcceptsAByteOrderMarkCrlfAndUpperCaseValues) {
  EXPECT_EQ(format_config(*load_text(
                "\xef\xbb\xbf[nodes.edge]\r\nrole = 'Relay'\r\nlisten = '10.0.0.1:7400'")),
            format_config(*load_text(relay_table)));
}

TEST_F(ConfigFileTest, AnErrorNamesTheFileKeyValueAndAllowedValues) {
  const std::pair<std::string, std::string> cases[] = {
      {relay_table + "egress_mbps = -5",
       ": nodes.edge.egress_mbps = -5 is invalid; expected a number from 1 to 1000000"},
      {relay_table + "egress_mbps = nan", ": nodes.edge.egress_mbps = nan is invalid"},
      {relay_table + "thread_count = 1.5",
       ": nodes.edge.thread_count = 1.5 is invalid; expected an integer"},
      {relay_table + "egres = 5",
       ": nodes.edge.egres = 5 is not a known key here; allowed keys: advertise, clock_name, "
       "egress_mbps"},
      {relay_table + "web_certificate = 'a'", ": nodes.edge.web_private_key is required"},
      {relay_table + "[nodes.twin]\nrole = 'archive'\nlisten = '10.0.0.1:7400'",
       ": nodes.twin.listen = '10.0.0.1:7400' is invalid"},
      {"[stages.a]\npriority_boxes = [1]",
       ": stages.a.priority_boxes must be an array of at most 8 tables"},
      {"[[stages.a.priority_boxes]]\nfrom_m = [0, 0, 0]",
       ": stages.a.priority_boxes[0].to_m is required"},
      {"[stages.a]\npriority_boxes = [{from_m = [0, 0, 0], to_m = [1, 1, 1], priority = 17}]",
       ": stages.a.priority_boxes[0].priority = 17 is invalid; expected an integer from 1 to 16"},
      {"[nodes.a]\nrole = 'proxy'",
       ": nodes.a.role = 'proxy' is invalid; expected one of control, rig"},
      {"[nodes.a]\nrole = 'relay'\nlisten = '0.0.0.0:1'", ": nodes.a.advertise is required"},
      {"[nodes.'../a']", ": nodes.../a is invalid: node name"},
      {"[[stages]]", ": stages must be written [stages.NAME]"},
      {"\n[nodes", ":2: "}};
  for (const auto& [text, expected] : cases) {
    const Result<ClusterConfig> config = load_text(text);
    ASSERT_FALSE(config) << text;
    EXPECT_THAT(config.error().message, testing::HasSubstr("voxcast.toml" + expected));
  }
}

}  // namespace
}  // namespace voxcast
