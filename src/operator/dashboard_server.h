#pragma once

#include "operator/api/api_router.h"
#include "operator/cluster_history.h"
#include "operator/cluster_status.h"
#include "operator/phase_monitor.h"
#include "operator/report_reader.h"

namespace voxcast {

inline constexpr std::uint16_t default_dashboard_port = 8399;

enum class DashboardAccess : std::uint8_t { Read, Control };

// The token is derived from the operator's private key, so it survives a restart of the server.
std::string make_dashboard_token(const OperatorClient& client, DashboardAccess access);

// Polls the cluster, and serves the dashboard page, the HTTP API and the metrics, on an
// OperatorClient's loop. The page uses the API with an access token that is part of its URL.
class DashboardServer {
 public:
  explicit DashboardServer(OperatorClient& client);

  // Returns the URL to open, with DashboardAccess::Control.
  Result<std::string> open_listener(const WebListenerOptions& options);

 private:
  Task<Status> poll_membership();
  Task<Status> poll_status();
  Task<Status> poll_timings();
  Result<ApiGrant> authenticate_token(std::string_view token) const;
  Status check_started() const;
  ApiResult serve_status(ApiRequest request);
  ApiResult serve_metrics(ApiRequest request);
  ApiResult serve_preview(ApiRequest request);

  OperatorClient& client_;
  Membership membership_;  // The last one that a control node returned.
  std::optional<bool> has_control_quorum_;
  ClusterHistory history_;
  PhaseMonitor phase_monitor_{client_.get_http_client()};
  nlohmann::json last_status_;
  ReportReader reports_{client_};
  ApiRouter router_;
  TaskGroup tasks_;
};

}  // namespace voxcast
