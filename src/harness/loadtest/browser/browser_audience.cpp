#include "harness/loadtest/browser/browser_audience.h"

#include <numeric>

#include <fmt/core.h>

#include "harness/loadtest/browser/browser_viewer.h"
#include "harness/loadtest/harness_thread.h"
#include "harness/loadtest/viewers/audience.h"

namespace voxcast {

struct BrowserAudience::Browser {
  Browser(const NodeDirectory& nodes, NetworkState& network, BrowserViewerOptions options)
      : link(nodes, network, options.viewer_index),
        viewer(network.get_plan(), link, std::move(options)) {
    thread = std::jthread([this](const std::stop_token& stop_token) { run_browser(stop_token); });
  }

  ~Browser() {
    thread.request_stop();
    start_signal = {};  // Ends the wait of a thread whose timeline never started.
  }

  void run_browser(const std::stop_token& stop_token) {
    status = link.open_tunnels();
    if (status) status = viewer.start_browser();
    ready_signal.set_value();
    start_future.wait();
    if (stop_token.stop_requested()) return;
    const std::jthread link_thread([this](const std::stop_token& link_stop_token) {
      configure_current_thread("browser link", ThreadPriority::RealTime);
      link.forward_packets(link_stop_token, time_zero);
    });
    status = viewer.run_timeline(stop_token, time_zero);
  }

  BrowserLink link;
  BrowserViewer viewer;
  Status status;
  TimePoint time_zero;
  std::promise<void> ready_signal;
  std::promise<void> start_signal;
  std::future<void> start_future = start_signal.get_future();
  std::jthread thread;
};

BrowserAudience::BrowserAudience() = default;
BrowserAudience::~BrowserAudience() = default;

Status BrowserAudience::start_browsers(const ClusterConfig& config, const NodeDirectory& nodes,
                                       NetworkState& network, BrowserTransport transport,
                                       const std::filesystem::path& directory) {
  const Plan& plan = network.get_plan();
  for (int index = plan.scale.viewer_count; index < std::ssize(plan.viewers); ++index) {
    const Result<std::string> ticket = sign_viewer_ticket(config, plan);
    VOXCAST_RETURN_IF_ERROR(ticket);
    std::vector<std::string> origins;
    for (const int node_index : plan.viewers[index].contact_node_indices) {
      origins.push_back(make_node_record(config.nodes[node_index]).web_url);
    }
    browsers_.emplace_back(nodes, network,
                           BrowserViewerOptions{index, *ticket, origins, transport,
                                                directory / fmt::format("viewer-{}", index)});
  }
  for (Browser& browser : browsers_) {
    browser.ready_signal.get_future().wait();
    VOXCAST_RETURN_IF_ERROR(browser.status);
  }
  return {};
}

void BrowserAudience::start_viewers(TimePoint time_zero) {
  for (Browser& browser : browsers_) {
    browser.time_zero = time_zero;
    browser.start_signal.set_value();
  }
}

DelayHistogram BrowserAudience::finish_run(RunRecord& record) {
  DelayHistogram delays;
  double received_size = 0, received_udp_size = 0;
  for (Browser& browser : browsers_) {
    browser.thread.join();
    if (!browser.status) record.invalid_reasons.push_back(browser.status.error().message);
    ViewerRecord& viewer = record.viewers.emplace_back(browser.viewer.get_record());
    viewer.received_sizes = browser.link.get_received_sizes();
    received_size =
        std::accumulate(viewer.received_sizes.begin(), viewer.received_sizes.end(), received_size);
    received_udp_size += static_cast<double>(browser.link.get_received_udp_size());
    delays.add_histogram(browser.link.get_delays());
  }
  record.diagnostics["browser_udp_fraction"] = received_udp_size / std::max(received_size, 1.0);
  browsers_.clear();
  return delays;
}

}  // namespace voxcast
