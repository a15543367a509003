#include "control/remote_store.h"

#include "control/control_routes.h"
#include "control/transaction_codec.h"

namespace voxcast {
namespace {

constexpr Duration request_timeout = 1500ms;

}  // namespace

RemoteStore::RemoteStore(HttpClient& client, std::vector<Address> control_addresses)
    : client_(client), control_addresses_(std::move(control_addresses)) {}

void RemoteStore::execute_transaction(Transaction transaction, Callback callback) {
  queue_.emplace_back(std::move(transaction), std::move(callback));
  send_queued_transactions();
}

void RemoteStore::send_queued_transactions() {
  while (!queue_.empty() && in_flight_counts_[address_index_] < max_in_flight_count_) {
    auto [transaction, callback] = std::move(queue_.front());
    queue_.pop_front();
    ++in_flight_counts_[address_index_];
    client_.send_request(control_addresses_.at(address_index_), Role::Control,
                         {.method = "POST",
                          .target = control_routes::archive_transaction,
                          .body = serialize_transaction(transaction)},
                         request_timeout,
                         [this, used_index = address_index_, callback = std::move(callback)](
                             TimePoint now, const Result<HttpResponse>& response) {
                           handle_response(now, response, used_index, callback);
                         });
  }
}

void RemoteStore::handle_response(TimePoint now, const Result<HttpResponse>& response,
                                  std::size_t used_index, const Callback& callback) {
  --in_flight_counts_[used_index];
  if (response && response->status == 200) {
    ++max_in_flight_count_;
    send_queued_transactions();
    return callback(now, parse_transaction_result(response->body));
  }
  const Error error =
      make_error(ErrorCode::Unavailable, response ? response->body : response.error().message);
  if (used_index != address_index_) return callback(now, error);
  address_index_ = (used_index + 1) % control_addresses_.size();
  max_in_flight_count_ = 1;
  // A queued transaction must not wait for one timeout after another.
  const auto failed_entries = std::exchange(queue_, {});
  callback(now, error);
  for (const auto& entry : failed_entries) entry.second(now, error);
}

}  // namespace voxcast
