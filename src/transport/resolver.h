#pragma once

#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "runtime/event_loop.h"
#include "transport/socket_address.h"

namespace voxcast {

// Never an empty list.
using ResolvedAddresses = Result<std::vector<SocketAddress>>;
// By host name.
using HostAddresses = std::map<std::string, std::vector<SocketAddress>>;

// A DNS cache on an EventLoop. Each lookup has its own thread, for which neither another lookup nor
// the destructor waits. If a lookup fails or is slow, the host's last good addresses are used.
class Resolver {
 public:
  using Callback = std::function<void(const ResolvedAddresses&)>;
  // Blocks. It runs on several threads at once, and may outlive the Resolver. Ports are ignored.
  using LookupFunction = std::function<ResolvedAddresses(const std::string& host)>;

  // Addresses are used without a lookup for this long. getaddrinfo() does not report the DNS TTL.
  static constexpr Duration cache_duration = 5s;
  // Older addresses are used once their lookup has taken this long (RFC 8767).
  static constexpr Duration stale_answer_timeout = 50ms;
  // The same for restored addresses, which may be months old. It outlasts a silent name server.
  static constexpr Duration restored_answer_timeout = 1200ms;
  // A request starts another lookup if the newest one is this old, since a lost query takes 5 s.
  static constexpr Duration lookup_retry_interval = 1s;
  static constexpr int max_lookups_per_host = 4;

  static std::unique_ptr<Resolver> create(EventLoop& loop, LookupFunction look_up_host);
  // Discards the pending callbacks. Call it outside them.
  virtual ~Resolver() = default;

  // Calls callback on the loop, after returning. The answer alternates between the address families
  // (RFC 8305), so that a client on a network with a broken one tries the other second.
  virtual void resolve_address(TimePoint now, const Address& address, Callback callback) = 0;
  // Makes later answers start with the other address family than that of address.
  virtual void report_timeout(const SocketAddress& address) = 0;

  // Returns the last good addresses of each host.
  virtual HostAddresses get_addresses() const = 0;
  // Takes the result of an earlier process's get_addresses(), for the hosts that have none yet.
  virtual void restore_addresses(const HostAddresses& addresses) = 0;
};

// Returns the Resolver that the objects of loop share, which asks the operating system.
Resolver& get_resolver(EventLoop& loop);
// Uses get_resolver(loop).
void resolve_address(EventLoop& loop, const Address& address, Resolver::Callback callback);

// Runs primary_lookup and, if that is slow, backup_lookup too, each on a new thread. Blocks until
// primary_lookup has ended or backup_lookup has succeeded.
ResolvedAddresses run_hedged_lookup(const std::string& host,
                                    const Resolver::LookupFunction& primary_lookup,
                                    const Resolver::LookupFunction& backup_lookup);

// Asks the operating system, and blocks. It waits for a slow name server, but not for a silent one
// if another answers. If the name server has no TCP service, a long answer is truncated.
ResolvedAddresses resolve_host(const std::string& host);

// Blocks, so it is only for start-up. Prefers IPv4.
Result<SocketAddress> resolve_local_address(const Address& address);

}  // namespace voxcast
