#include "harness/loadtest/cluster/encoder_request_monitor.h"

#include "control/json_types.h"

namespace voxcast {

EncoderRequestMonitor::EncoderRequestMonitor(HttpClient& http_client,
                                             std::vector<Address> encoder_addresses,
                                             TimePoint time_zero)
    : http_client_(http_client),
      encoder_addresses_(std::move(encoder_addresses)),
      time_zero_(time_zero),
      totals_(encoder_addresses_.size()) {}

void EncoderRequestMonitor::add_to_record(RunRecord& record) const {
  record.encoder_traffic.resize(std::max(record.encoder_traffic.size(), request_counts_.size()));
  for (std::size_t second = 0; second < request_counts_.size(); ++second) {
    record.encoder_traffic[second].keyframe_request_count = request_counts_[second];
  }
  record.diagnostics.insert(tile_diagnostics_.begin(), tile_diagnostics_.end());
  for (const auto& [name, samples] : tile_samples_)
    record.diagnostics[name] = *std::next(samples.begin(), std::ssize(samples) / 2);
}

void EncoderRequestMonitor::record_tile_times(const std::string& status) {
  std::ignore = convert_json(status, [this](const nlohmann::json& json) {
    for (const nlohmann::json& stage : json.at("stages")) {
      if (stage.value("tile_count", 0) == 0 || stage.at("planner") != json.at("name")) continue;
      tile_samples_["tile_count"].insert(stage.at("tile_count").get<double>());
      tile_samples_["tile_point_count"].insert(stage.at("point_count").get<double>());
      for (const std::string name : {"half_of_tiles", "most_tiles", "all_tiles"}) {
        for (const char* quantile : {"_p50", "_p99"})
          tile_diagnostics_[name + quantile + "_ms"] =
              1000 * stage.at(name + quantile + "_seconds").get<double>();
      }
    }
    return true;
  });
}

void EncoderRequestMonitor::handle_timeout(TimePoint now) {
  if (now < get_next_timeout()) return;
  const std::size_t second = request_counts_.size();
  request_counts_.emplace_back();
  for (std::size_t index = 0; index < encoder_addresses_.size(); ++index) {
    const auto add_response = [=, this](TimePoint, const Result<HttpResponse>& response) {
      if (!response) return;
      record_tile_times(response->body);
      const Result<std::uint64_t> total =
          convert_json(response->body, [](const nlohmann::json& json) {
            return json.at("unexpected_requests_total").get<std::uint64_t>();
          });
      if (!total) return;
      const std::uint64_t previous_total = std::exchange(totals_[index], *total);
      // A restart resets the counter.
      request_counts_[second] = request_counts_[second].value_or(0) + *total -
                                (*total < previous_total ? 0 : previous_total);
    };
    http_client_.send_request(encoder_addresses_[index], Role::Encoder, {.target = "/status"}, 1s,
                              add_response);
  }
}

TimePoint EncoderRequestMonitor::get_next_timeout() const {
  return time_zero_ + (std::ssize(request_counts_) + 1) * 1s;
}

}  // namespace voxcast
