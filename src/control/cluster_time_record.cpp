#include "control/cluster_time_record.h"

#include <algorithm>

#include "control/control_routes.h"
#include "control/json_types.h"
#include "control/store_keys.h"

namespace voxcast {
namespace {

// Bounds the writes, whatever the number of encoders.
constexpr Duration min_write_interval = control_routes::time_report_interval / 2;
constexpr Duration max_extrapolation = 2 * control_routes::time_report_interval;

}  // namespace

Task<Status> ClusterTimeRecord::store_time(ClusterTime time) {
  if (time >= written_time_ && time - written_time_ < min_write_interval) co_return Status();
  written_time_ = time;
  const nlohmann::json value = {{"time", time}, {"wall_time_us", read_wall_time().count()}};
  const Transaction write{.puts = {{store_keys::cluster_time_key, dump_json(value)}}};
  VOXCAST_CO_RETURN_IF_ERROR(co_await store_.await_transaction(write));
  co_return Status();
}

Task<Result<ClusterTime>> ClusterTimeRecord::estimate_time() {
  return read_time(max_extrapolation, ClusterTime());
}

Task<Result<ClusterTime>> ClusterTimeRecord::extrapolate_time() {
  return read_time(Duration::max(), ClusterTime(read_wall_time()));
}

Task<Result<ClusterTime>> ClusterTimeRecord::read_time(Duration max_age, ClusterTime default_time) {
  const Transaction read{.reads = {{store_keys::cluster_time_key}}};
  const Result<TransactionResult> result = co_await store_.await_transaction(read);
  VOXCAST_CO_RETURN_IF_ERROR(result);
  if (result->reads[0].empty()) co_return default_time;
  co_return convert_json(result->reads[0][0].value, [&](const nlohmann::json& json) {
    const Duration age = read_wall_time() - Duration(json.at("wall_time_us").get<Duration::rep>());
    return json.at("time").get<ClusterTime>() + std::clamp(age, Duration(), max_age);
  });
}

}  // namespace voxcast
