#pragma once

#include <gtest/gtest.h>

#include <functional>
#include <map>
#include <optional>
#include <set>

#include "cluster/membership.h"
#include "cluster/virtual_link.h"
#include "control/test_signature.h"
#include "transport/transport.h"

namespace voxcast {

// Passes each message to a function, and ignores all other events.
class MessageHandler : public ConnectionHandler {
 public:
  using Callback = std::function<void(ConnectionId connection, ByteSpan message)>;

  explicit MessageHandler(Callback callback) : callback_(std::move(callback)) {}

  void handle_message(TimePoint, ConnectionId connection, ByteSpan message) override {
    callback_(connection, message);
  }
  void handle_connected(TimePoint, ConnectionId, const PeerInfo&) override {}
  void handle_closed(TimePoint, ConnectionId, const Error&) override {}
  void handle_timeout(TimePoint) override {}
  TimePoint get_next_timeout() const override { return no_timeout; }

 private:
  Callback callback_;
};

// Connects ConnectionHandlers in virtual time. A host's address is its name. A message passes
// should_drop, get_delay, and then the ingress_link of its destination.
class VirtualNetwork {
 public:
  class Host : public Transport {
   public:
    Host(VirtualNetwork& network, NodeRecord node) : record(std::move(node)), network_(network) {}

    TimePoint get_time() const {
      return TimePoint(clock_offset + from_seconds(to_seconds(network_.time_) * get_clock_rate()));
    }
    // Starts a new process, or with nullptr kills the current one without notice to its peers.
    void set_handler(ConnectionHandler* handler) {
      handler_ = handler;
      peers_.clear();
    }
    void pause_for(Duration duration) { resume_time_ = network_.time_ + duration; }
    // Reports a saturated event loop, without delaying anything.
    void report_busy_for(Duration duration) {
      busy_start_time_ = network_.time_;
      busy_end_time_ = network_.time_ + duration;
    }
    std::size_t get_connection_count() const { return peers_.size(); }

    ConnectionId open_connection(TimePoint, const Address& address, TransportKind kind,
                                 Role) override {
      const ConnectionId connection = ++network_.connection_count_;
      Host& server = network_.get_host(address);
      peers_[connection] = &server;
      transmit(server, {}, [=, this, &server] {
        server.peers_[connection] = this;
        server.transmit(*this, {},
                        [=, this, &server] { report_connected(connection, kind, true, server); });
        server.report_connected(connection, kind, false, *this);
      });
      return connection;
    }

    void send_message(ConnectionId connection, std::span<const ByteSpan> parts) override {
      if (!peers_.contains(connection)) return;
      Bytes message;
      for (const ByteSpan part : parts) message.insert(message.end(), part.begin(), part.end());
      EXPECT_LE(message.size(), max_message_size);
      sent_size += message.size();
      Host& peer = *peers_[connection];
      transmit(peer, message, [=, &peer] {
        if (peer.is_connected(connection))
          peer.handler_->handle_message(peer.get_time(), connection, message);
      });
    }

    void close_connection(ConnectionId connection) override {
      const auto entry = peers_.extract(connection);
      if (!entry) return;
      Host& peer = *entry.mapped();
      transmit(peer, {}, [=, &peer] {
        if (peer.peers_.erase(connection) == 0) return;
        peer.handler_->handle_closed(peer.get_time(), connection,
                                     {ErrorCode::Unavailable, "closed"});
      });
    }

    std::size_t get_queued_size(ConnectionId) const override { return queued_size; }
    Duration get_busy_time(TimePoint) const override {
      return std::clamp(network_.time_, busy_start_time_, busy_end_time_) - busy_start_time_;
    }
    Duration get_cpu_time() const override { return get_busy_time({}); }
    bool verify_control_signature(std::string_view text,
                                  std::string_view signature) const override {
      return signature == compute_test_signature(text);
    }

    NodeRecord record;
    std::size_t max_message_size = max_datagram_message_size;
    std::size_t queued_size = 0;          // Reported for every connection.
    VirtualLink* ingress_link = nullptr;  // Shared by all connections.
    Duration clock_offset{};
    double clock_drift_ppm = 0;
    std::size_t sent_size = 0;

   private:
    friend class VirtualNetwork;

    double get_clock_rate() const { return 1 + 1e-6 * clock_drift_ppm; }
    bool is_connected(ConnectionId connection) const {
      return peers_.contains(connection) && reported_connections_.contains(connection);
    }

    void report_connected(ConnectionId connection, TransportKind kind, bool is_outgoing,
                          const Host& peer) {
      if (!peers_.contains(connection)) return;
      reported_connections_.insert(connection);
      handler_->handle_connected(
          get_time(), connection,
          {kind, is_outgoing, peer.record.role, peer.record.name, peer.record.address});
    }

    void transmit(Host& destination, ByteSpan message, std::function<void()> action) {
      if (network_.should_drop(record, destination.record, message)) return;
      if (destination.ingress_link != nullptr)
        action =
            std::bind_front(&Host::enter_link, &destination, message.size(), std::move(action));
      network_.post_action(destination, network_.get_delay(record, destination.record),
                           std::move(action));
    }

    void enter_link(std::size_t message_size, std::function<void()>& action) {
      const TimePoint now(network_.time_);
      if (const std::optional<TimePoint> time = ingress_link->add_message(now, message_size))
        network_.post_action(*this, *time - now, std::move(action));
    }

    void schedule_timer() {
      if (handler_ == nullptr) return;
      const TimePoint timeout = handler_->get_next_timeout();
      if (timeout == no_timeout) return;
      const Duration delay = std::max(timeout, get_time()) - get_time();
      const Duration time =
          network_.time_ + from_seconds(to_seconds(delay) / get_clock_rate()) + 1us;
      if (timer_time_ > network_.time_ && timer_time_ <= time + 2us) return;
      timer_time_ = time;
      network_.events_.emplace(time, Event{this, [this] {
                                             handler_->handle_timeout(get_time());
                                             EXPECT_GT(handler_->get_next_timeout(), get_time())
                                                 << record.name;
                                           }});
    }

    VirtualNetwork& network_;
    ConnectionHandler* handler_ = nullptr;
    std::map<ConnectionId, Host*> peers_;  // Both ends use the same identifier.
    std::set<ConnectionId> reported_connections_;
    Duration resume_time_{};
    Duration busy_start_time_{};
    Duration busy_end_time_{};
    Duration timer_time_{};
  };

  Host& add_host(NodeRecord record, ConnectionHandler* handler = nullptr) {
    const NodeName name = record.name;
    record.address = {name, 1};
    Host& host = hosts_.try_emplace(name, *this, std::move(record)).first->second;
    host.set_handler(handler);
    return host;
  }
  Host& get_host(const NodeName& name) { return hosts_.at(name); }
  // Hosts that share a machine have its name in their addresses.
  Host& get_host(const Address& address) {
    if (hosts_.contains(address.host)) return hosts_.at(address.host);
    return std::ranges::find(hosts_, address,
                             [](const auto& entry) { return entry.second.record.address; })
        ->second;
  }
  Duration get_time() const { return time_; }
  Duration get_next_event_time() const {
    return events_.empty() ? Duration::max() : events_.begin()->first;
  }

  // Establishes a connection without a handshake, and without calling either handler.
  ConnectionId connect_hosts(Host& first, Host& second) {
    const ConnectionId connection = ++connection_count_;
    for (const auto& [host, peer] : {std::pair(&first, &second), std::pair(&second, &first)}) {
      host->peers_[connection] = peer;
      host->reported_connections_.insert(connection);
    }
    return connection;
  }

  void run_for(Duration duration) {
    for (auto& [name, host] : hosts_) host.schedule_timer();
    run_events(time_ + duration);
  }
  // For a fixture with its own time steps: events that were due earlier run late, at time.
  void set_time(Duration time) { time_ = time; }
  void run_due_events() { run_events(time_); }

  // Runs action in the host's process: late if it is paused, and never if it is dead.
  void post_action(Host& host, Duration delay, std::function<void()> action) {
    events_.emplace(time_ + delay, Event{&host, std::move(action)});
  }

  void isolate_host(const NodeName& name) {
    should_drop = [name](const NodeRecord& source, const NodeRecord& destination, ByteSpan) {
      return source.name == name || destination.name == name;
    };
  }
  void heal_partitions() { should_drop = drop_nothing; }

  std::function<bool(const NodeRecord& source, const NodeRecord& destination, ByteSpan message)>
      should_drop = drop_nothing;
  std::function<Duration(const NodeRecord& source, const NodeRecord& destination)> get_delay =
      get_region_delay;

  static Duration get_region_delay(const NodeRecord& source, const NodeRecord& destination) {
    return source.region == destination.region ? 1ms : 40ms;
  }

 private:
  struct Event {
    Host* host;
    std::function<void()> action;
  };

  void run_events(Duration end_time) {
    while (get_next_event_time() <= end_time) {
      auto entry = events_.extract(events_.begin());
      time_ = std::max(time_, entry.key());
      Host& host = *entry.mapped().host;
      if (host.resume_time_ > time_) {
        events_.emplace(host.resume_time_, std::move(entry.mapped()));
      } else if (host.handler_ != nullptr) {
        entry.mapped().action();
        host.schedule_timer();
      }
    }
    time_ = end_time;
  }

  static bool drop_nothing(const NodeRecord&, const NodeRecord&, ByteSpan) { return false; }

  Duration time_{};
  ConnectionId connection_count_ = 0;
  std::map<NodeName, Host> hosts_;
  std::multimap<Duration, Event> events_;
};

}  // namespace voxcast
