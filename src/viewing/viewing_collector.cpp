#include "viewing/viewing_collector.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include <fmt/format.h>

#include "cluster/http_call.h"
#include "protocol/field_serialization.h"

namespace voxcast {
namespace {

constexpr Duration expiry_interval = 1h;
// Uploads gather for this long, so that hundreds of relays share a few transactions a second.
constexpr Duration commit_delay = 250ms;
// Uploads beyond this many queued bytes are refused, and the relays use other collectors.
constexpr std::size_t max_queued_size = 32 << 20;

Duration read_unix_time() {
  return std::chrono::floor<Duration>(std::chrono::system_clock::now().time_since_epoch());
}

template <typename Value>
Result<std::string> serialize_result(const Result<Value>& result) {
  VOXCAST_RETURN_IF_ERROR(result);
  return serialize_fields(*result);
}

}  // namespace

Result<std::vector<ViewingRecord>> parse_viewing_upload(const NodeName& relay,
                                                        std::string_view body) {
  const auto is_valid_name = [](const std::string& name) {
    return !name.empty() && name.size() <= max_name_size;
  };
  ByteReader reader(as_byte_span(body));
  const std::string region(reader.read_string());
  std::vector<ViewingRecord> records;
  while (!reader.has_failed() && reader.get_remaining_size() > 0) {
    ViewingRecord& record = records.emplace_back();
    FieldCodec<ViewingRecord>::read_field(reader, record);
    if (!is_valid_name(record.ticket_id) || !is_valid_name(record.show.stage) ||
        record.end_time < record.start_time) {
      reader.set_failed();
    }
    record.relay = relay;
    record.region = region.substr(0, max_name_size);
  }
  if (!reader.has_failed()) return records;
  return make_error(ErrorCode::InvalidInput,
                    fmt::format("viewing record {} of the upload is malformed", records.size()));
}

ViewingCollector::ViewingCollector(EventLoop& loop, const std::filesystem::path& path,
                                   Duration retention)
    : loop_(loop), retention_(retention), write_store_(path), read_store_(path) {
  const auto start_expiry = [this, path](TimePoint) {
    writer_.post_job([this, path] {
      if (std::error_code error; std::filesystem::exists(path, error)) remove_expired_records();
    });
  };
  start_expiry({});
  expiry_timer_ = loop_.start_periodic_timer(expiry_interval, start_expiry);
}

ViewingCollector::~ViewingCollector() { loop_.cancel_timer(expiry_timer_); }

void ViewingCollector::handle_add_records(TimePoint, HttpRequest request, HttpResponder responder) {
  if (queued_size_ > max_queued_size) {
    return responder(make_http_response(make_error(
        ErrorCode::Unavailable,
        fmt::format("{} bytes of viewing records are waiting for the disk", queued_size_))));
  }
  if (queued_uploads_.empty() && written_uploads_.empty())
    loop_.start_timer(commit_delay, [this](TimePoint) { start_write(); });
  queued_size_ += request.body.size();
  queued_uploads_.push_back(
      {std::move(request.peer_name), std::move(request.body), std::move(responder)});
}

void ViewingCollector::handle_list_shows(TimePoint, const HttpRequest&, HttpResponder responder) {
  start_read([this] { return serialize_result(read_store_.list_shows()); }, std::move(responder));
}

void ViewingCollector::handle_find_records(TimePoint, HttpRequest request,
                                           HttpResponder responder) {
  const Result<ViewingQuery> query = parse_fields<ViewingQuery>(std::move(request.body));
  if (!query) return responder(make_http_response(query.error()));
  start_read([this, query] { return serialize_result(read_store_.find_records(*query)); },
             std::move(responder));
}

void ViewingCollector::add_copied_page(std::string page,
                                       std::function<bool(const ViewingRecord&)> is_required,
                                       std::function<void(TimePoint, CopyResult)> callback) {
  auto store_page = [this, page = std::move(page),
                     is_required = std::move(is_required)]() -> CopyResult {
    auto records = parse_fields<std::vector<ViewingRecord>>(page);
    VOXCAST_RETURN_IF_ERROR(records);
    std::optional<ViewingRecord> last_record;
    if (records->size() >= ViewingQuery::page_record_count) last_record = records->back();
    std::erase_if(*records, std::not_fn(is_required));
    if (records->empty()) return last_record;
    // A copy's retention counts from its end_time, not from now.
    const ClusterTime end_time =
        std::ranges::min_element(*records, {}, &ViewingRecord::end_time)->end_time;
    VOXCAST_RETURN_IF_ERROR(write_records(*records, end_time.time_since_epoch()));
    return last_record;
  };
  writer_.post_job([this, store_page = std::move(store_page), callback = std::move(callback)] {
    loop_.post([callback, result = store_page()](TimePoint now) { callback(now, result); });
  });
}

// The writer thread reads written_uploads_, so the loop must not change it until the result is
// posted.
void ViewingCollector::start_write() {
  written_uploads_ = std::exchange(queued_uploads_, {});
  queued_size_ = 0;
  writer_.post_job([this] {
    std::vector<ViewingRecord> records;
    std::vector<Status> parse_statuses;
    for (const Upload& upload : written_uploads_) {
      auto parsed = parse_viewing_upload(upload.relay, upload.body);
      parse_statuses.push_back(parsed ? Status() : parsed.error());
      if (parsed) std::ranges::move(*parsed, std::back_inserter(records));
    }
    const Status write_status = write_records(records, read_unix_time());
    loop_.post([this, parse_statuses, write_status](TimePoint) {
      error_ = write_status ? "" : write_status.error().message;
      const std::vector<Upload> uploads = std::exchange(written_uploads_, {});
      if (!queued_uploads_.empty())
        loop_.start_timer(commit_delay, [this](TimePoint) { start_write(); });
      for (std::size_t index = 0; index < uploads.size(); ++index) {
        const Status& status = parse_statuses[index] ? write_status : parse_statuses[index];
        uploads[index].responder(status ? HttpResponse() : make_http_response(status.error()));
      }
    });
  });
}

// A corrupt database is quarantined, since other collectors have copies of its records.
Status ViewingCollector::write_records(const std::vector<ViewingRecord>& records,
                                       Duration unix_time) {
  Status status = write_store_.add_records(records, unix_time);
  if (status || status.error().code != ErrorCode::Corrupt) return status;
  const std::scoped_lock lock(read_store_mutex_);
  read_store_.close_file();
  write_store_.set_file_aside();
  ++quarantine_count_;
  return status;
}

// Each step is a job of its own, so that uploads do not wait for all of them.
void ViewingCollector::remove_expired_records() {
  const Result<bool> has_more = write_store_.remove_expired_records(read_unix_time() - retention_);
  if (!has_more || !*has_more) return;
  loop_.post([this](TimePoint) { writer_.post_job([this] { remove_expired_records(); }); });
}

void ViewingCollector::start_read(std::function<Result<std::string>()> read,
                                  HttpResponder responder) {
  // A responder owns a connection, which only the loop's thread may release.
  reader_.post_job([this, read = std::move(read), responder = std::move(responder)]() mutable {
    const std::scoped_lock lock(read_store_mutex_);
    loop_.post([body = read(), responder = std::exchange(responder, {})](TimePoint) mutable {
      responder(make_http_response(std::move(body), "application/octet-stream"));
    });
  });
}

}  // namespace voxcast
