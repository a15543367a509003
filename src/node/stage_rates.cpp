#include "node/stage_rates.h"

namespace voxcast {

void StageRates::add_sample(nlohmann::json status) {
  samples_.push_back(std::move(status));
  if (samples_.size() > 2) samples_.pop_front();
}

void StageRates::add_rates(nlohmann::json& status) const {
  if (samples_.size() < 2 || !status.contains("stages")) return;
  const nlohmann::json& earlier = samples_.front();
  const double duration_s =
      status["uptime_seconds"].get<double>() - earlier["uptime_seconds"].get<double>();
  for (const nlohmann::json& earlier_stage : earlier.value("stages", nlohmann::json::array())) {
    for (nlohmann::json& stage : status["stages"]) {
      if (stage["name"] != earlier_stage["name"]) continue;
      for (const std::string name :
           {"freezes", "late_frames", "reduced_frames", "dropped_frames"}) {
        const std::string counter = name + "_total";
        if (!stage.contains(counter)) continue;
        const double increase = stage.value(counter, 0.0) - earlier_stage.value(counter, 0.0);
        stage[name + "_per_second"] = std::max(increase, 0.0) / duration_s;
      }
    }
  }
}

}  // namespace voxcast
