#include "control/transaction_codec.h"

#include <nlohmann/json.hpp>

namespace voxcast {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(KeyValue, key, value, revision)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(KeyRange, begin, end, limit, is_descending)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Transaction::Condition, key, expected_revision)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Transaction, conditions, puts, deletes, reads)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(TransactionResult, has_succeeded, revision, reads)

namespace {

std::string serialize_cbor(const nlohmann::json& json) {
  std::string body;
  nlohmann::json::to_cbor(json, body);
  return body;
}

template <typename Value>
Result<Value> parse_cbor(std::string_view body) {
  try {
    return nlohmann::json::from_cbor(body).get<Value>();
  } catch (const nlohmann::json::exception& error) {
    return make_error(ErrorCode::InvalidInput, std::string("invalid transaction: ") + error.what());
  }
}

}  // namespace

std::string serialize_transaction(const Transaction& transaction) {
  return serialize_cbor(transaction);
}

Result<Transaction> parse_transaction(std::string_view body) {
  return parse_cbor<Transaction>(body);
}

std::string serialize_transaction_result(const TransactionResult& result) {
  return serialize_cbor(result);
}

Result<TransactionResult> parse_transaction_result(std::string_view body) {
  return parse_cbor<TransactionResult>(body);
}

}  // namespace voxcast
