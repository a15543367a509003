#include "harness/loadtest/viewers/audience.h"

#include <openssl/crypto.h>
#include <tbb/info.h>
#include <tbb/parallel_for_each.h>

#include "config/credential_directory.h"
#include "harness/loadtest/harness_thread.h"
#include "node/provisioning.h"
#include "runtime/clock.h"
#include "runtime/thread_heap.h"

namespace voxcast {
namespace {

// A clock_step on a relay must not expire the tickets.
constexpr std::chrono::days ticket_lifetime_margin{365};
// Covers a viewer at full detail. A thread with more viewers than the limit covers cannot carry
// that.
constexpr std::size_t heap_size_per_link = 2 << 20;
constexpr std::size_t max_prefaulted_heap_size = 256 << 20;
// Keeps a thread's burst for one frame at full detail near a millisecond.
constexpr std::size_t links_per_thread = 40;
// With more links than this on each thread, wake-ups take CPU that the relays need. The longer tick
// delays uplink packets by another 0.5 ms on average.
constexpr std::size_t busy_thread_link_count = 150;
constexpr Duration busy_tick_interval = 2ms;

std::size_t choose_thread_count(std::size_t link_count) {
  const std::size_t max_count = std::max(1, tbb::info::default_concurrency() * 3 / 4);
  return std::min(link_count / links_per_thread + 1, max_count);
}

// Returns the first viewer of each link of one part, in increasing order.
std::vector<int> select_links(const Plan& plan, int part_index, int part_count) {
  std::vector<int> indices;
  for (int viewer_index = 0; const LinkPlan& link : plan.links) {
    indices.push_back(std::exchange(viewer_index, viewer_index + link.viewer_count));
  }
  std::erase_if(indices, [&](int index) { return plan.viewers[index].is_browser; });
  std::ranges::stable_sort(indices, {},
                           [&](int index) { return plan.viewers[index].region_index; });
  std::vector<int> part(indices.begin() + indices.size() * part_index / part_count,
                        indices.begin() + indices.size() * (part_index + 1) / part_count);
  std::ranges::sort(part);
  return part;
}

// Gives this thread an OpenSSL library context of its own. Threads that sign tickets in the default
// context spend their time waiting for its locks.
class ScopedLibraryContext {
 public:
  ScopedLibraryContext() = default;
  ScopedLibraryContext(const ScopedLibraryContext&) = delete;
  ~ScopedLibraryContext() { OSSL_LIB_CTX_free(OSSL_LIB_CTX_set0_default(previous_context_)); }

 private:
  OSSL_LIB_CTX* previous_context_ = OSSL_LIB_CTX_set0_default(OSSL_LIB_CTX_new());
};

// The links of one thread.
class LinkGroup {
 public:
  LinkGroup(ViewerThreadContext& context, std::span<const int> first_viewer_indices)
      : context_(context),
        first_viewer_indices_(first_viewer_indices),
        next_times_(first_viewer_indices.size()) {
    for (const int viewer_index : first_viewer_indices) links_.emplace_back(context, viewer_index);
  }

  void advance_to(RunTime now) {
    const AudienceContext& audience = context_.audience;
    RunTime uplink_time = now;
    context_.sockets.receive_runs(
        [&](int viewer_index, TimePoint send_time, const DatagramRun& run) {
          dispatch_run(viewer_index, send_time - audience.time_zero, run);
          // Due uplink packets are also sent during a long receive, since a backlog of this thread
          // would otherwise act as an outage of every viewer's uplink.
          const RunTime time = get_monotonic_time() - audience.time_zero;
          if (time >= uplink_time + audience.tick_interval) send_due_packets(uplink_time = time);
        });
    for (std::size_t index = 0; index < next_times_.size(); ++index) {
      if (next_times_[index] <= now) next_times_[index] = links_[index].advance_to(now);
    }
    send_due_packets(now);
  }

  std::vector<ViewerRecord> finish_viewers(RunTime end_time) {
    std::vector<ViewerRecord> records;
    for (LinkHost& link : links_) link.finish_viewers(end_time, records);
    return records;
  }

 private:
  void send_due_packets(RunTime now) {
    const AudienceContext& audience = context_.audience;
    while (const auto entry = context_.uplink_queue.pop_due_entry(now)) {
      HeldPacket& packet = *entry->packet;
      if (!audience.network.is_blocked(viewer_node_index, packet.node_index)) {
        const Ipv4Endpoint destination = audience.directory.get_entry(packet.node_index).direct;
        context_.sockets.queue_datagram(entry->binding, to_socket_address(destination),
                                        packet.get_data());
      }
      context_.packet_pool.release_packet(packet);
    }
    context_.sockets.flush_output();
  }

  void dispatch_run(int viewer_index, RunTime send_time, const DatagramRun& run) {
    const std::optional<int> node_index =
        context_.audience.directory.find_by_direct_endpoint(to_ipv4_endpoint(run.address));
    if (!node_index) return;
    const auto index = std::ranges::upper_bound(first_viewer_indices_, viewer_index) -
                       first_viewer_indices_.begin() - 1;
    next_times_[index] = std::min(
        next_times_[index], links_[index].handle_run(send_time, viewer_index, *node_index, run));
  }

  ViewerThreadContext& context_;
  std::span<const int> first_viewer_indices_;
  std::vector<RunTime> next_times_;  // Apart from links_, so that a tick scans few cache lines.
  std::deque<LinkHost> links_;
};

}  // namespace

Result<std::string> sign_viewer_ticket(const ClusterConfig& config, const Plan& plan) {
  return sign_ticket(
      config, {.stages = {StageName(any_stage)}},
      std::chrono::ceil<std::chrono::seconds>(plan.duration) + ticket_lifetime_margin);
}

Result<std::unique_ptr<Audience>> Audience::create(const ClusterConfig& config,
                                                   const NodeDirectory& directory,
                                                   NetworkState& network,
                                                   const AudienceOptions& options) {
  auto audience = std::make_unique<Audience>(directory, network, options);
  const Result<Credentials> credentials =
      load_credentials({CredentialDirectory{config.credentials_directory}.get_ca_certificate()});
  VOXCAST_RETURN_IF_ERROR(credentials);
  tbb::parallel_for_each(audience->shards_, [&](Shard& shard) {
    shard.status = audience->prepare_shard(shard, config, *credentials);
  });
  for (const Shard& shard : audience->shards_) VOXCAST_RETURN_IF_ERROR(shard.status);
  audience->start_threads();
  return audience;
}

Audience::Audience(const NodeDirectory& directory, NetworkState& network,
                   const AudienceOptions& options)
    : context_{network.get_plan(), directory, network, options.is_loopback} {
  const std::vector<int> first_viewer_indices =
      select_links(context_.plan, options.part_index, options.part_count);
  context_.tickets.resize(context_.plan.viewers.size());
  shards_.resize(options.thread_count > 0 ? options.thread_count
                                          : choose_thread_count(first_viewer_indices.size()));
  for (std::size_t index = 0; index < first_viewer_indices.size(); ++index) {
    shards_[index % shards_.size()].first_viewer_indices.push_back(first_viewer_indices[index]);
  }
  if (shards_.front().first_viewer_indices.size() > busy_thread_link_count) {
    context_.tick_interval = busy_tick_interval;
  }
}

Status Audience::prepare_shard(Shard& shard, const ClusterConfig& config,
                               const Credentials& credentials) {
  const auto dtls_context = create_dtls_context(credentials);
  VOXCAST_RETURN_IF_ERROR(dtls_context);
  shard.dtls_context = *dtls_context;

  const ScopedLibraryContext library_context;
  const Plan& plan = context_.plan;
  for (const int first_index : shard.first_viewer_indices) {
    const int viewer_count = plan.links[plan.viewers[first_index].link_index].viewer_count;
    for (std::string& ticket : std::span(context_.tickets).subspan(first_index, viewer_count)) {
      Result<std::string> signed_ticket = sign_viewer_ticket(config, plan);
      VOXCAST_RETURN_IF_ERROR(signed_ticket);
      ticket = std::move(*signed_ticket);
    }
  }
  return {};
}

void Audience::start_threads() {
  for (Shard& shard : shards_)
    shard.thread = std::jthread(std::bind_front(&Audience::run_shard, this, std::ref(shard)));
  std::unique_lock lock(start_mutex_);
  start_change_.wait(lock, [&] { return ready_shard_count_ == shards_.size(); });
}

void Audience::start_viewers(TimePoint time_zero) {
  const std::lock_guard lock(start_mutex_);
  context_.time_zero = time_zero;
  has_started_ = true;
  start_change_.notify_all();
}

bool Audience::wait_for_start(const std::stop_token& stop_token) {
  std::unique_lock lock(start_mutex_);
  ++ready_shard_count_;
  start_change_.notify_all();
  return start_change_.wait(lock, stop_token, [&] { return has_started_; });
}

void Audience::run_shard(Shard& shard, const std::stop_token& stop_token) {
  prefault_thread_heap(
      std::min(shard.first_viewer_indices.size() * heap_size_per_link, max_prefaulted_heap_size));
  if (!wait_for_start(stop_token)) return;
  ViewerThreadContext context{context_, shard.dtls_context};
  LinkGroup links(context, shard.first_viewer_indices);
  // After the decoder threads have started, since a new thread inherits the priority.
  configure_current_thread("viewers", ThreadPriority::RealTime);
  TickTimer timer(context_.time_zero, context_.tick_interval);
  const RunTime end_time = context_.plan.duration;
  for (RunTime time{}; time < end_time && !stop_token.stop_requested();) {
    sleep_until(timer.get_next_tick_time());
    const TimePoint now = get_monotonic_time();
    timer.handle_tick(now);
    time = std::min(now - context_.time_zero, end_time);
    links.advance_to(time);
  }
  configure_current_thread("viewers", ThreadPriority::Normal);
  shard.socket_drop_count = context.sockets.get_drop_count();
  shard.records = links.finish_viewers(end_time);
  shard.delays = timer.get_delays();
  shard.status = context.status;
  shard.delivered_size = context.delivered_size;
}

DelayHistogram Audience::finish_run(RunRecord& record) {
  DelayHistogram delays;
  for (Shard& shard : shards_) {
    shard.thread.join();
    std::ranges::move(shard.records, std::back_inserter(record.viewers));
    delays.add_histogram(shard.delays);
    if (!shard.status) record.invalid_reasons.push_back(shard.status.error().message);
    record.diagnostics[viewer_socket_drop_count_name] += shard.socket_drop_count;
    record.diagnostics[viewer_delivered_rate_name] +=
        shard.delivered_size * 8 / to_seconds(context_.plan.duration) / 1e6;
  }
  std::ranges::sort(record.viewers, {}, &ViewerRecord::viewer_index);
  return delays;
}

}  // namespace voxcast
