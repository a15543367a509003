#include "control/log/log_transfer.h"

#include <algorithm>
#include <numeric>

namespace voxcast {
namespace {

// With the batch that exceeds it, the answer nearly always fits one request.
constexpr std::size_t max_transfer_size =
    LogRequest::max_page_count * LogPage::max_size - max_batch_size;

}  // namespace

void LogUpload::serve_request(TimePoint now, const CommandLog& log, const LogRequest& request,
                              Transport& transport, ConnectionId connection) {
  if (request.transfer_id < transfer_id_ || request.known_ids.size() > LogRequest::max_id_count ||
      request.page_indices.size() > LogRequest::max_page_count)
    return;
  if (std::exchange(transfer_id_, request.transfer_id) != request.transfer_id)
    bytes_ = serialize_fields(log.list_later_batches(request.known_ids, max_transfer_size));
  request_time_ = now;
  const std::size_t count = (bytes_.size() + LogPage::max_size - 1) / LogPage::max_size;
  std::vector<std::uint16_t> indices = request.page_indices;
  if (indices.empty()) {
    indices.resize(std::min(count, LogRequest::max_page_count));
    std::iota(indices.begin(), indices.end(), 0);
  }
  for (const std::uint16_t index : indices) {
    if (index >= count) continue;
    send_control_message(transport, connection,
                         LogPage{transfer_id_, index, static_cast<std::uint16_t>(count),
                                 bytes_.substr(index * LogPage::max_size, LogPage::max_size)});
  }
}

void LogUpload::release_before(TimePoint time) {
  if (request_time_ < time) std::string().swap(bytes_);
}

const LogRequest& LogDownload::make_request() {
  request_.page_indices.clear();
  for (std::uint16_t index = 0;
       index < page_count_ && request_.page_indices.size() < LogRequest::max_page_count; ++index) {
    if (!pages_.contains(index)) request_.page_indices.push_back(index);
  }
  // The sender already has them, and both lists would not fit a datagram.
  if (page_count_ > 0) request_.known_ids.clear();
  return request_;
}

bool LogDownload::add_page(LogPage page) {
  if (page.transfer_id != request_.transfer_id || page.index >= page.count ||
      page.count > LogPage::max_count || (page_count_ != 0 && page.count != page_count_))
    return false;
  page_count_ = page.count;
  if (!pages_.emplace(page.index, std::move(page.bytes)).second) return false;
  return page.index == (request_.page_indices.empty()
                            ? std::min(page_count_, LogRequest::max_page_count) - 1
                            : request_.page_indices.back());
}

Result<std::vector<CommandBatch>> LogDownload::parse_batches() const {
  std::string bytes;
  for (const auto& [index, page] : pages_) bytes += page;
  return parse_fields<std::vector<CommandBatch>>(std::move(bytes));
}

}  // namespace voxcast
