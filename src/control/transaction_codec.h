#pragma once

#include "cluster/key_value_store.h"

namespace voxcast {

// The bodies of control_routes::archive_transaction, in CBOR.
std::string serialize_transaction(const Transaction& transaction);
Result<Transaction> parse_transaction(std::string_view body);
std::string serialize_transaction_result(const TransactionResult& result);
Result<TransactionResult> parse_transaction_result(std::string_view body);

}  // namespace voxcast
