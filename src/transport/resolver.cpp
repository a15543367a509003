#include "transport/resolver.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <future>
#include <map>
#include <mutex>
#include <optional>
#include <utility>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/post.hpp>

#include "runtime/clock.h"
#include "runtime/platform.h"

namespace voxcast {
namespace {

namespace asio = boost::asio;

// Several times the names of the largest cluster.
constexpr std::size_t max_cached_host_count = 4096;
// Most lookups end sooner, and so send their queries only once.
constexpr Duration backup_lookup_delay = 50ms;

Error make_lookup_error(const std::string& host, const std::string& reason) {
  return make_error(ErrorCode::Unavailable, "cannot resolve host \"" + host + "\": " + reason);
}

ResolvedAddresses query_system_resolver(const std::string& host) {
  try {
    asio::io_context context;
    boost::system::error_code error;
    std::vector<SocketAddress> addresses;
    for (const auto& entry : asio::ip::tcp::resolver(context).resolve(host, "0", error))
      addresses.push_back(to_socket_address(*entry.endpoint().data()));
    if (addresses.empty()) return make_lookup_error(host, error.message());
    return addresses;
  } catch (const boost::system::system_error& error) {
    return make_lookup_error(host, error.code().message());
  }
}

// By default, a silent name server delays each lookup by 5 s, which exceeds the callers' timeouts.
ResolvedAddresses query_with_fast_failover(const std::string& host) {
  const std::chrono::seconds configured_timeout = exchange_name_server_timeout(1s);
  ResolvedAddresses addresses = query_system_resolver(host);
  // glibc passes the value on to the next thread that reuses this one's stack.
  exchange_name_server_timeout(configured_timeout);
  return addresses;
}

// glibc discards a truncated answer if the name server refuses or ignores the retry over TCP.
ResolvedAddresses query_over_udp(const std::string& host) {
  accept_truncated_dns_answers(true);
  ResolvedAddresses addresses = query_with_fast_failover(host);
  accept_truncated_dns_answers(false);
  return addresses;
}

ResolvedAddresses query_with_udp_fallback(const std::string& host) {
  const TimePoint start_time = get_monotonic_time();
  ResolvedAddresses addresses = query_system_resolver(host);
  // After a slow failure, the backup lookup has already asked.
  if (addresses || get_monotonic_time() - start_time > 1s) return addresses;
  ResolvedAddresses truncated_addresses = query_over_udp(host);
  return truncated_addresses ? truncated_addresses : addresses;
}

void interleave_families(std::vector<SocketAddress>& addresses, bool starts_with_ipv4) {
  std::array<std::vector<SocketAddress>, 2> families;
  for (const SocketAddress& address : std::exchange(addresses, {}))
    families[address.is_ipv4() == starts_with_ipv4 ? 0 : 1].push_back(address);
  for (std::size_t index = 0; index < std::max(families[0].size(), families[1].size()); ++index) {
    for (const std::vector<SocketAddress>& family : families) {
      if (index < family.size()) addresses.push_back(family[index]);
    }
  }
}

class CachingResolver final : public Resolver {
 public:
  CachingResolver(EventLoop& loop, LookupFunction look_up_host)
      : loop_(loop), look_up_host_(std::move(look_up_host)) {}

  ~CachingResolver() override {
    const std::scoped_lock lock(lifetime_->mutex);
    lifetime_->has_ended = true;
  }

  void resolve_address(TimePoint now, const Address& address, Callback callback) override {
    Request request{address.port, std::move(callback)};
    if (const std::optional<SocketAddress> numeric_address = to_socket_address(address))
      return post_answer(std::move(request), std::vector{*numeric_address});
    Host& host = find_or_add_host(address.host);
    if (now < host.expiry_time) return post_answer(std::move(request), host.addresses);
    host.requests.push_back(std::move(request));
    if (host.lookup_count == 0) {
      host.stale_answer_time =
          now + (host.has_finished_lookup ? stale_answer_timeout : restored_answer_timeout);
    }
    if (host.lookup_count == 0 ||
        (now >= host.retry_time && host.lookup_count < max_lookups_per_host)) {
      ++host.lookup_count;
      host.retry_time = now + lookup_retry_interval;
      start_lookup(address.host);
    }
    if (!host.addresses.empty()) schedule_stale_answer(address.host, host.stale_answer_time - now);
  }

  void report_timeout(const SocketAddress& address) override { prefers_ipv4_ = !address.is_ipv4(); }

  HostAddresses get_addresses() const override {
    HostAddresses addresses;
    for (const auto& [name, host] : hosts_) {
      if (!host.addresses.empty()) addresses.emplace(name, host.addresses);
    }
    return addresses;
  }

  void restore_addresses(const HostAddresses& addresses) override {
    for (const auto& [name, restored_addresses] : addresses) {
      Host& host = find_or_add_host(name);
      if (host.addresses.empty()) host.addresses = restored_addresses;
    }
  }

 private:
  struct Request {
    std::uint16_t port;
    Callback callback;
  };

  struct Host {
    std::vector<SocketAddress> addresses;  // Of the last successful lookup.
    TimePoint expiry_time = TimePoint::min();
    TimePoint stale_answer_time, retry_time;
    int lookup_count = 0;  // Running now.
    bool has_finished_lookup = false;
    std::vector<Request> requests;
  };

  // Shared with threads and tasks. The loop exists until has_ended is set.
  struct Lifetime {
    std::mutex mutex;
    bool has_ended = false;
  };

  Host& find_or_add_host(const std::string& name) {
    if (hosts_.size() >= max_cached_host_count && !hosts_.contains(name)) {
      const auto oldest = std::ranges::min_element(hosts_, {}, [](const auto& entry) {
        return std::pair(entry.second.lookup_count, entry.second.expiry_time);
      });
      if (oldest->second.lookup_count == 0) hosts_.erase(oldest);
    }
    return hosts_[name];
  }

  void start_lookup(const std::string& name) {
    const bool has_started =
        start_detached_thread([this, name, lifetime = lifetime_, look_up_host = look_up_host_,
                               &context = loop_.get_io_context()] {
          const ResolvedAddresses result = look_up_host(name);
          const std::scoped_lock lock(lifetime->mutex);
          if (lifetime->has_ended) return;
          asio::post(context, [this, name, lifetime, result] {
            if (!lifetime->has_ended) finish_lookup(name, result);
          });
        });
    if (!has_started) finish_lookup(name, make_lookup_error(name, "cannot start a thread"));
  }

  void finish_lookup(const std::string& name, const ResolvedAddresses& result) {
    Host& host = hosts_.at(name);
    --host.lookup_count;
    host.has_finished_lookup = true;
    if (result) {
      host.addresses = *result;
      host.expiry_time = get_monotonic_time() + cache_duration;
    }
    answer_requests(host, host.addresses.empty() ? result : host.addresses);
  }

  void schedule_stale_answer(const std::string& name, Duration delay) {
    loop_.start_timer(delay, [this, name, lifetime = lifetime_](TimePoint) {
      if (lifetime->has_ended) return;
      const auto entry = hosts_.find(name);
      if (entry != hosts_.end() && !entry->second.addresses.empty())
        answer_requests(entry->second, entry->second.addresses);
    });
  }

  void answer_requests(Host& host, const ResolvedAddresses& answer) {
    for (Request& request : std::exchange(host.requests, {}))
      post_answer(std::move(request), answer);
  }

  void post_answer(Request request, ResolvedAddresses answer) {
    if (answer) {
      for (SocketAddress& address : *answer) address.port = request.port;
      interleave_families(*answer, prefers_ipv4_.value_or(answer->front().is_ipv4()));
    }
    loop_.post([callback = std::move(request.callback), answer = std::move(answer)](TimePoint) {
      callback(answer);
    });
  }

  EventLoop& loop_;
  LookupFunction look_up_host_;
  std::shared_ptr<Lifetime> lifetime_ = std::make_shared<Lifetime>();
  std::map<std::string, Host> hosts_;
  std::optional<bool> prefers_ipv4_;  // Until a timeout, the system's order decides.
};

class LoopResolver : public asio::execution_context::service {
 public:
  static inline asio::execution_context::id id;

  explicit LoopResolver(asio::execution_context& context) : service(context) {}

  std::unique_ptr<Resolver> resolver;

 private:
  // Callbacks own sockets, which must be destroyed before Asio's other services.
  void shutdown() override { resolver.reset(); }
};

}  // namespace

std::unique_ptr<Resolver> Resolver::create(EventLoop& loop, LookupFunction look_up_host) {
  return std::make_unique<CachingResolver>(loop, std::move(look_up_host));
}

Resolver& get_resolver(EventLoop& loop) {
  auto& resolver = asio::use_service<LoopResolver>(loop.get_io_context()).resolver;
  if (!resolver) resolver = Resolver::create(loop, resolve_host);
  return *resolver;
}

void resolve_address(EventLoop& loop, const Address& address, Resolver::Callback callback) {
  get_resolver(loop).resolve_address(get_monotonic_time(), address, std::move(callback));
}

ResolvedAddresses run_hedged_lookup(const std::string& host,
                                    const Resolver::LookupFunction& primary_lookup,
                                    const Resolver::LookupFunction& backup_lookup) {
  struct FirstResult {
    void set_once(const ResolvedAddresses& result) {
      if (!is_set.test_and_set()) promise.set_value(result);
    }

    std::atomic_flag is_set;
    std::promise<ResolvedAddresses> promise;
  };
  const auto first = std::make_shared<FirstResult>();
  std::future<ResolvedAddresses> future = first->promise.get_future();
  if (!start_detached_thread([=] { first->set_once(primary_lookup(host)); }))
    return primary_lookup(host);
  if (future.wait_for(backup_lookup_delay) == std::future_status::timeout) {
    start_detached_thread([=] {
      if (const ResolvedAddresses result = backup_lookup(host)) first->set_once(result);
    });
  }
  return future.get();
}

ResolvedAddresses resolve_host(const std::string& host) {
  if (to_socket_address(Address{host, 0})) return query_system_resolver(host);
  return run_hedged_lookup(host, query_with_udp_fallback, [](const std::string& name) {
    // An old name server may reject EDNS.
    const ResolvedAddresses addresses = query_over_udp(name);
    return addresses ? addresses : query_with_fast_failover(name);
  });
}

Result<SocketAddress> resolve_local_address(const Address& address) {
  const ResolvedAddresses addresses = resolve_host(address.host);
  VOXCAST_RETURN_IF_ERROR(addresses);
  const auto ipv4_address = std::ranges::find_if(*addresses, &SocketAddress::is_ipv4);
  return SocketAddress{ipv4_address == addresses->end() ? addresses->front().ip : ipv4_address->ip,
                       address.port};
}

}  // namespace voxcast
