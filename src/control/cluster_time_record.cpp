#include "control/cluster_time_record.h"

#include <algorithm>

#include "control/json_types.h"
#include "control/stage_routes.h"
#include "control/store_keys.h"

namespace voxcast {
namespace {

// Bounds the writes, whatever the number of encoders.
constexpr Duration min_write_interval = stage_routes::time_report_interval / 2;
constexpr Duration max_extrapolation = 2 * stage_routes::time_report_interval;

}  // namespace

Task<Status> ClusterTimeRecord::store_time(ClusterTime time) {
  if (time >= written_time_ && time - written_time_ < min_write_interval) co_return Status();
  written_time_ = time;
  const nlohmann::json value = {{"time", time}, {"wall_time_us", get_wall_time_().count()}};
  const Transaction write{.puts = {{store_keys::cluster_time_key, dump_json(value)}}};
  VOXCAST_CO_RETURN_IF_ERROR(co_await store_.await_transaction(write));
  co_return Status();
}

Task<Result<CommandTime>> ClusterTimeRecord::estimate_time() {
  const Transaction read{.reads = {{store_keys::cluster_time_key}}};
  const Result<TransactionResult> result = co_await store_.await_transaction(read);
  VOXCAST_CO_RETURN_IF_ERROR(result);
  const Duration wall_time = get_wall_time_();
  if (result->reads[0].empty())
    co_return CommandTime{ClusterTime(wall_time), TimeSource::WallClock, ClusterTime()};
  co_return convert_json(result->reads[0][0].value, [&](const nlohmann::json& json) {
    const auto time = json.at("time").get<ClusterTime>();
    const Duration age = wall_time - Duration(json.at("wall_time_us").get<Duration::rep>());
    // This clock is behind that of the control node that stored the report.
    if (age < 0s) return CommandTime{time, TimeSource::WallClock};
    return CommandTime{time + age, TimeSource::Report, time + std::min(age, max_extrapolation)};
  });
}

}  // namespace voxcast
