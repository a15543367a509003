#include "transport/stream/websocket_threads.h"

#include <algorithm>
#include <atomic>
#include <thread>
#include <unordered_set>

#include <fmt/core.h>

#include "runtime/media_priority.h"

namespace voxcast {
namespace {

constexpr int worker_index_shift = 50;  // In a ConnectionId.
constexpr int max_thread_count = 64;

}  // namespace

// One thread and its connections. The methods of ConnectionHandler run on that thread.
class WebSocketThreads::Worker final : public ConnectionHandler,
                                       public std::enable_shared_from_this<Worker> {
 public:
  Worker(WebSocketThreads& owner, ConnectionId first_connection_id)
      : owner_(owner),
        next_connection_(first_connection_id),
        transport_(WebSocketTransport::create(loop_, owner.settings_, first_connection_id)) {
    transport_->set_handler(*this);
  }

  ~Worker() override {
    loop_.stop();
    thread_.join();
  }

  void start_thread() {
    follow_media_priority(loop_);
    thread_ = std::thread([this] { loop_.run(); });
  }

  std::size_t count_connections() const { return open_connections_.size(); }
  bool is_open(ConnectionId connection) const { return open_connections_.contains(connection); }

  // The transport numbers its connections consecutively.
  ConnectionId open_connection(const Address& address, Role expected_role) {
    loop_.post([this, address, expected_role](TimePoint now) {
      transport_->open_connection(now, address, TransportKind::WebSocket, expected_role);
    });
    open_connections_.insert(next_connection_);
    return next_connection_++;
  }

  void send_message(ConnectionId connection, Bytes message) {
    loop_.post([this, connection, message = std::move(message)](TimePoint) {
      transport_->send_bytes(connection, message);
    });
  }

  void close_connection(ConnectionId connection) {
    open_connections_.erase(connection);
    loop_.post([this, connection](TimePoint) { transport_->close_connection(connection); });
  }

  void handle_connected(TimePoint, ConnectionId connection, const PeerInfo& peer) override {
    post_to_owner([this, connection, peer](TimePoint now) {
      if (is_open(connection)) owner_.handler_->handle_connected(now, connection, peer);
    });
  }

  void handle_message(TimePoint time, ConnectionId connection, ByteSpan message) override {
    if (pending_size_ + message.size() > max_pending_size) {
      transport_->close_connection(connection);
      return handle_closed(time, connection,
                           make_error(ErrorCode::LimitExceeded,
                                      fmt::format("more than {} received bytes were not handled",
                                                  max_pending_size)));
    }
    pending_size_ += message.size();
    const auto copy = std::make_shared<const Bytes>(message.begin(), message.end());
    post_to_owner([this, connection, copy](TimePoint now) {
      pending_size_ -= copy->size();
      if (is_open(connection)) owner_.handler_->handle_message(now, connection, *copy);
    });
  }

  void handle_closed(TimePoint, ConnectionId connection, const Error& reason) override {
    post_to_owner([this, connection, reason](TimePoint now) {
      if (open_connections_.erase(connection) > 0)
        owner_.handler_->handle_closed(now, connection, reason);
    });
  }

  void handle_timeout(TimePoint) override {}
  TimePoint get_next_timeout() const override { return no_timeout; }

 private:
  // The owner's loop may outlive this object.
  void post_to_owner(auto task) {
    owner_.loop_.post([worker = weak_from_this(), task = std::move(task)](TimePoint now) {
      if (!worker.expired()) task(now);
    });
  }

  WebSocketThreads& owner_;
  // Only the owner's thread uses these two.
  ConnectionId next_connection_;
  std::unordered_set<ConnectionId> open_connections_;

  std::atomic<std::size_t> pending_size_ = 0;
  EventLoop loop_;
  std::unique_ptr<WebSocketTransport> transport_;
  std::thread thread_;
};

WebSocketThreads::WebSocketThreads(EventLoop& loop, TlsClientSettings settings,
                                   ConnectionId first_connection_id)
    : loop_(loop), settings_(std::move(settings)), first_connection_id_(first_connection_id) {}

WebSocketThreads::~WebSocketThreads() = default;

void WebSocketThreads::reserve_threads(int thread_count) {
  while (std::ssize(workers_) < std::min(thread_count, max_thread_count)) {
    const ConnectionId offset = ConnectionId{workers_.size()} << worker_index_shift;
    workers_.push_back(std::make_shared<Worker>(*this, first_connection_id_ + offset));
    workers_.back()->start_thread();
  }
}

ConnectionId WebSocketThreads::open_connection(TimePoint, const Address& address, TransportKind,
                                               Role expected_role) {
  const auto worker = std::ranges::min_element(workers_, {}, &Worker::count_connections);
  return (*worker)->open_connection(address, expected_role);
}

void WebSocketThreads::send_message(ConnectionId connection, std::span<const ByteSpan> parts) {
  Worker* worker = find_worker(connection);
  if (worker == nullptr) return;
  Bytes message;
  for (const ByteSpan part : parts) message.insert(message.end(), part.begin(), part.end());
  worker->send_message(connection, std::move(message));
}

void WebSocketThreads::close_connection(ConnectionId connection) {
  if (Worker* worker = find_worker(connection)) worker->close_connection(connection);
}

WebSocketThreads::Worker* WebSocketThreads::find_worker(ConnectionId connection) const {
  const ConnectionId index = (connection - first_connection_id_) >> worker_index_shift;
  return index < workers_.size() && workers_[index]->is_open(connection) ? workers_[index].get()
                                                                         : nullptr;
}

}  // namespace voxcast
