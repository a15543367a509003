#pragma once

#include <functional>

#include "operator/api/api_router.h"
#include "operator/report_reader.h"

namespace voxcast {

// Adds the operations of docs/openapi.json that need no polled status. get_nodes returns the
// cluster's nodes, as far as they are known. The references must outlive router.
void add_api_operations(ApiRouter& router, OperatorClient& client, ReportReader& reports,
                        const std::function<Result<std::vector<NodeRecord>>()>& get_nodes);

}  // namespace voxcast
