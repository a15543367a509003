#pragma once

#include <map>
#include <set>
#include <string>

#include "core/state_machine.h"
#include "harness/scenario/record/run_record.h"
#include "transport/http.h"

namespace voxcast {

// Reads each encoder's counter of possible keyframe requests once a second. The backbone is
// encrypted, so the harness's proxies cannot count them. It also keeps the times of tiles.
class EncoderRequestMonitor : public StateMachine {
 public:
  // http_client has an operator's certificate. time_zero is run time 0 on its clock.
  EncoderRequestMonitor(HttpClient& http_client, std::vector<Address> encoder_addresses,
                        TimePoint time_zero);

  // Sets keyframe_request_count for each second after which some encoder answered, and the
  // diagnostics of the last tiled stage that one described.
  void add_to_record(RunRecord& record) const;

  void handle_timeout(TimePoint now) override;
  TimePoint get_next_timeout() const override;

 private:
  void record_tile_times(const std::string& status);

  HttpClient& http_client_;
  std::vector<Address> encoder_addresses_;
  TimePoint time_zero_;
  std::vector<std::uint64_t> totals_;                         // By encoder.
  std::vector<std::optional<std::uint64_t>> request_counts_;  // By second.
  std::map<std::string, double> tile_diagnostics_;
  std::map<std::string, std::multiset<double>> tile_samples_;  // Their medians are diagnostics.
};

}  // namespace voxcast
