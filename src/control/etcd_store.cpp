#include "control/etcd_store.h"

#include <boost/beast/core/detail/base64.hpp>

#include "control/json_types.h"

// The gateway follows the proto3 JSON mapping: bytes are base64, 64-bit integers are strings, and a
// field that has its default value is omitted.
namespace voxcast {
namespace {

namespace base64 = boost::beast::detail::base64;
using Json = nlohmann::json;

// Shorter than the timeout of the control node's own clients, which then try another member.
constexpr Duration transaction_timeout = 1s;

std::string encode_base64(const std::string& bytes) {
  std::string text(base64::encoded_size(bytes.size()), '\0');
  base64::encode(text.data(), bytes.data(), bytes.size());
  return text;
}

std::string decode_base64(const std::string& text) {
  std::string bytes(text.size(), '\0');
  bytes.resize(base64::decode(bytes.data(), text.data(), text.size()).first);
  return bytes;
}

Json format_key_range(const KeyRange& range) {
  return {{"key", encode_base64(range.begin)}, {"range_end", encode_base64(range.end)}};
}

std::string format_transaction(const Transaction& transaction) {
  Json conditions = Json::array();
  for (const auto& [key, expected_revision] : transaction.conditions) {
    conditions.push_back({{"key", encode_base64(key)},
                          {"target", "MOD"},
                          {"result", "EQUAL"},
                          {"mod_revision", std::to_string(expected_revision)}});
  }
  Json success_operations = Json::array();
  Json failure_operations = Json::array();
  for (const KeyValue& put : transaction.puts) {
    success_operations.push_back(
        {{"request_put", {{"key", encode_base64(put.key)}, {"value", encode_base64(put.value)}}}});
  }
  for (const KeyRange& range : transaction.deletes) {
    success_operations.push_back({{"request_delete_range", format_key_range(range)}});
  }
  for (const KeyRange& range : transaction.reads) {
    Json read = format_key_range(range);
    read["limit"] = range.limit;
    // With any sort order, etcd loads the whole range before it applies the limit.
    if (range.is_descending) read["sort_order"] = "DESCEND";
    success_operations.push_back({{"request_range", read}});
    failure_operations.push_back({{"request_range", read}});
  }
  return dump_json(
      {{"compare", conditions}, {"success", success_operations}, {"failure", failure_operations}});
}

TransactionResult read_transaction_result(const Json& json) {
  TransactionResult result{
      .has_succeeded = json.value("succeeded", false),
      .revision = std::stoll(json.at("header").at("revision").get<std::string>())};
  for (const Json& response : json.value("responses", Json::array())) {
    if (!response.contains("response_range")) continue;
    std::vector<KeyValue>& entries = result.reads.emplace_back();
    for (const Json& entry : response["response_range"].value("kvs", Json::array())) {
      entries.push_back({.key = decode_base64(entry.at("key")),
                         .value = decode_base64(entry.value("value", "")),
                         .revision = std::stoll(entry.at("mod_revision").get<std::string>())});
    }
  }
  return result;
}

Result<TransactionResult> parse_response(const Result<HttpResponse>& response) {
  if (response && response->status == 200)
    return convert_json(response->body, read_transaction_result);
  if (!response) return make_error(ErrorCode::Unavailable, "etcd: " + response.error().message);
  const Result<std::string> message = convert_json(response->body, [](const nlohmann::json& json) {
    return json.at("message").get<std::string>();
  });
  return make_error(ErrorCode::Unavailable, "etcd: " + (message ? *message : response->body));
}

}  // namespace

EtcdStore::EtcdStore(HttpClient& client, const Address& etcd_address)
    : client_(client), etcd_address_(etcd_address) {}

void EtcdStore::execute_transaction(Transaction transaction, Callback callback) {
  client_.send_request(
      etcd_address_, Role::Control,
      {.method = "POST", .target = "/v3/kv/txn", .body = format_transaction(transaction)},
      transaction_timeout,
      [callback = std::move(callback)](TimePoint now, const Result<HttpResponse>& response) {
        callback(now, parse_response(response));
      });
}

}  // namespace voxcast
