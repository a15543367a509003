// Uploads the viewing records of a large audience to a running cluster's collectors, with the
// production uploader and relay-1's certificate. docs/reports.md has the command and its results.
#include <algorithm>
#include <chrono>
#include <deque>

#include <fmt/format.h>
#include <CLI/CLI.hpp>

#include "config/config_file.h"
#include "core/random.h"
#include "node/node_process.h"
#include "node/provisioning.h"
#include "protocol/field_serialization.h"
#include "runtime/clock.h"
#include "viewing/viewing_uploader.h"

namespace voxcast {
namespace {

struct Options {
  std::filesystem::path config_path = get_default_config_path();
  std::size_t viewer_count = 150'000;
  std::size_t relay_count = 375;
  std::size_t joins_per_second = 10'000;
  double moves_per_viewer_second = 0.01;
  int duration_s = 40;
};

ClusterTime read_unix_time() {
  return ClusterTime(
      std::chrono::floor<Duration>(std::chrono::system_clock::now().time_since_epoch()));
}

// Measures each request until its answer.
class TimedClient : public HttpClient {
 public:
  explicit TimedClient(HttpClient& client) : client_(client) {}

  void send_request(const Address& address, Role role, HttpRequest request, Duration timeout,
                    Callback callback) override {
    sent_size += request.body.size();
    client_.send_request(address, role, std::move(request), timeout,
                         [this, start_time = get_monotonic_time(), callback = std::move(callback)](
                             TimePoint now, Result<HttpResponse> response) {
                           durations.push_back(now - start_time);
                           if (!response || response->status != HttpResponse().status)
                             ++failure_count;
                           callback(now, std::move(response));
                         });
  }

  std::vector<Duration> durations;
  std::size_t sent_size = 0, failure_count = 0;

 private:
  HttpClient& client_;
};

class SyntheticRelay {
 public:
  SyntheticRelay(HttpClient& client, std::size_t index, const Options& options, ShowKey show)
      : uploader(client, {.name = fmt::format("relay-{}", index),
                          .region = fmt::format("region-{}", index % 8),
                          .save_records = [](const std::string&) {}}),
        options_(options),
        show_(std::move(show)),
        random_(generate_run_seed()),
        source_id_(random_.draw_bits()) {}

  void take_snapshot(TimePoint now) {
    const ClusterTime time = read_unix_time();
    const double interval_s = to_seconds(ViewingSnapshot::interval);
    const auto joined_count = static_cast<std::size_t>(
        to_seconds(time - show_.boundary_time) * static_cast<double>(options_.joins_per_second));
    while (records_.size() < std::min(joined_count, options_.viewer_count) / options_.relay_count) {
      records_.push_back({.show = show_,
                          .ticket_id = fmt::format("order-{:016x}", random_.draw_bits()),
                          .viewer_id = random_.draw_bits()});
      restart_record(records_.back(), time);
    }
    ViewingSnapshot snapshot;
    for (ViewingRecord& record : records_) {
      ++record.version;
      record.end_time = time;
      record.sent_size += 2'000'000 + random_.draw_index(1'000'000);
      record.playback.add_totals(
          {2, random_.draw_bernoulli(0.02) ? 1U : 2U, 0, 0, 0, 60, 400, 480, 7000});
      if (random_.draw_bernoulli(options_.moves_per_viewer_second * interval_s)) {
        record.end = ViewingEnd::Moved;
        snapshot.ended_records += serialize_fields(record);
        restart_record(record, time);
      }
      snapshot.open_records += serialize_fields(record);
    }
    uploader.add_snapshot(now, std::move(snapshot));
  }

  ViewingUploader uploader;
  std::uint64_t record_count = 0;

 private:
  void restart_record(ViewingRecord& record, ClusterTime time) {
    record = {.source_id = source_id_,
              .sequence_number = ++record_count,
              .show = show_,
              .ticket_id = record.ticket_id,
              .viewer_id = record.viewer_id,
              .start_time = time,
              .end_time = time};
  }

  const Options& options_;
  ShowKey show_;
  Random random_;
  std::uint64_t source_id_;
  std::vector<ViewingRecord> records_;
};

Status run_benchmark(const Options& options) {
  const Result<ClusterConfig> config = load_config(options.config_path);
  VOXCAST_RETURN_IF_ERROR(config);
  const auto credentials = load_node_credentials(*config, {Role::Relay, "relay-1"});
  VOXCAST_RETURN_IF_ERROR(credentials);
  EventLoop loop;
  const auto network = Network::create(loop, {.credentials = *credentials});
  VOXCAST_RETURN_IF_ERROR(network);
  TimedClient client(**network);
  const ShowKey show{"benchmark", read_unix_time()};
  std::deque<SyntheticRelay> relays;
  bool is_running = true;
  for (std::size_t index = 0; index < options.relay_count; ++index) {
    SyntheticRelay& relay = relays.emplace_back(client, index, options, show);
    relay.uploader.set_membership(make_initial_membership(*config));
    loop.add_state_machine(relay.uploader);
    loop.start_timer(ViewingSnapshot::interval * index / options.relay_count, [&](TimePoint) {
      loop.start_periodic_timer(ViewingSnapshot::interval, [&](TimePoint now) {
        if (is_running) relay.take_snapshot(now);
      });
    });
  }
  loop.run_for(options.duration_s * 1s);
  is_running = false;
  const auto is_uploaded = [](const SyntheticRelay& relay) {
    return relay.uploader.get_pending_size() == 0;
  };
  if (!loop.run_until([&] { return std::ranges::all_of(relays, is_uploaded); }, 60s) ||
      client.durations.empty()) {
    return make_error(ErrorCode::Timeout, "the collectors have not confirmed all records");
  }
  std::uint64_t record_count = 0;
  for (const SyntheticRelay& relay : relays) record_count += relay.record_count;
  std::ranges::sort(client.durations);
  const auto get_percentile_ms = [&](std::size_t percent) {
    return to_milliseconds(client.durations[(client.durations.size() - 1) * percent / 100]);
  };
  fmt::print(
      "{} records, {} uploads ({} failed), {:.1f} MB; confirmed in {:.0f} ms at p50, {:.0f} "
      "at p99, {:.0f} at most\n",
      record_count, client.durations.size(), client.failure_count,
      static_cast<double>(client.sent_size) / 1e6, get_percentile_ms(50), get_percentile_ms(99),
      get_percentile_ms(100));
  return {};
}

}  // namespace
}  // namespace voxcast

int main(int argument_count, char** arguments) {
  voxcast::Options options;
  CLI::App command("Uploads synthetic viewing records of the stage \"benchmark\" to a cluster");
  command.add_option("--config", options.config_path);
  command.add_option("--viewers", options.viewer_count);
  command.add_option("--relays", options.relay_count)->check(CLI::PositiveNumber);
  command.add_option("--joins-per-second", options.joins_per_second);
  command.add_option("--duration", options.duration_s);
  CLI11_PARSE(command, argument_count, arguments);
  const voxcast::Status status = voxcast::run_benchmark(options);
  if (!status) fmt::print(stderr, "{}\n", status.error().message);
  return status ? 0 : 1;
}
