#include "archive/archive_client.h"

#include <algorithm>
#include <set>

#include <fmt/core.h>

#include "archive/archive_fields.h"
#include "archive/archive_routes.h"
#include "archive/report_feed.h"
#include "archive/storage/sealed_file.h"
#include "cluster/http_call.h"

namespace voxcast {
namespace {

constexpr Duration report_poll_timeout = 2s;
constexpr Duration show_listing_timeout = 10s;
// More than the feeds of all nodes hold, so that no report is returned twice.
constexpr std::size_t max_remembered_report_count = 32 * ReportFeed::capacity;

// Remembers when the last response arrived, which the client's callbacks pass on.
class TimedHttpClient : public HttpClient {
 public:
  explicit TimedHttpClient(HttpClient& client) : client_(client) {}

  void send_request(const Address& address, Role role, HttpRequest request, Duration timeout,
                    Callback callback) override {
    client_.send_request(address, role, std::move(request), timeout,
                         [time = time_, callback = std::move(callback)](
                             TimePoint now, Result<HttpResponse> response) {
                           *time = now;
                           callback(now, std::move(response));
                         });
  }

  TimePoint get_response_time() const { return *time_; }

 private:
  HttpClient& client_;
  std::shared_ptr<TimePoint> time_ = std::make_shared<TimePoint>();
};

}  // namespace

class ArchiveClient::Implementation {
 public:
  Implementation(HttpClient& client, const std::vector<Address>& addresses)
      : client_(client), nodes_(client_, addresses, Role::Archive) {
    for (const Address& address : addresses) feeds_.push_back({address});
  }

  template <typename Value>
  void start_task(Task<Result<Value>> task, Callback<Value> callback) {
    tasks_.start_task(std::move(task),
                      [this, callback = std::move(callback)](Result<Value> result) {
                        callback(client_.get_response_time(), std::move(result));
                      });
  }

  template <typename Value>
  Task<Result<Value>> fetch_value(HttpCall call) {
    co_return parse_fields<Value>(co_await nodes_.call_any_node(std::move(call)));
  }

  Task<Result<Segment>> fetch_segment(SegmentId id) {
    const auto contents = co_await nodes_.call_any_node(
        {archive_routes::read_segment, serialize_fields(id), archive_routes::transfer_timeout});
    VOXCAST_CO_RETURN_IF_ERROR(contents);
    if (compute_archive_hash(*contents) == id.hash) co_return parse_segment(*contents);
    co_return make_error(ErrorCode::Corrupt,
                         fmt::format("interval {} does not have the reported hash {:016x}",
                                     id.key.interval_index, id.hash));
  }

  // Answers as soon as one node has. A slower node's reports are kept for the next poll.
  void poll_reports(Callback<std::vector<SegmentRecord>> callback) {
    report_callback_ = std::move(callback);
    for (Feed& feed : feeds_) {
      if (!std::exchange(feed.is_polling, true))
        tasks_.start_task(poll_feed(feed), [this](const Status& status) { finish_poll(status); });
    }
    if (feeds_.empty())
      finish_poll(make_error(ErrorCode::Unavailable, "the cluster has no archive node"));
  }

 private:
  struct Feed {
    Address address;
    ReportCursor cursor;
    bool is_polling = false;
  };

  Task<Status> poll_feed(Feed& feed) {
    auto page = parse_fields<ReportPage>(co_await call_node(
        client_, feed.address, Role::Archive,
        {archive_routes::poll_reports, serialize_fields(feed.cursor), report_poll_timeout}));
    feed.is_polling = false;
    VOXCAST_CO_RETURN_IF_ERROR(page);
    feed.cursor = page->next_cursor;
    for (SegmentRecord& record : page->records) {
      if (!seen_reports_.emplace(record.key.interval_index, record.hash).second) continue;
      if (seen_reports_.size() > max_remembered_report_count)
        seen_reports_.erase(seen_reports_.begin());
      new_reports_.push_back(std::move(record));
    }
    co_return Status();
  }

  void finish_poll(const Status& status) {
    if (!report_callback_ || (!status && std::ranges::any_of(feeds_, &Feed::is_polling))) return;
    const auto callback = std::exchange(report_callback_, nullptr);
    if (!status) return callback(client_.get_response_time(), status.error());
    callback(client_.get_response_time(), std::exchange(new_reports_, {}));
  }

  TimedHttpClient client_;
  NodeGroupClient nodes_;
  std::vector<Feed> feeds_;
  std::set<std::pair<IntervalIndex, std::uint64_t>> seen_reports_;
  std::vector<SegmentRecord> new_reports_;
  Callback<std::vector<SegmentRecord>> report_callback_;
  TaskGroup tasks_;
};

ArchiveClient::ArchiveClient(HttpClient& http_client, std::vector<Address> archive_addresses)
    : implementation_(std::make_unique<Implementation>(http_client, archive_addresses)) {}

ArchiveClient::~ArchiveClient() = default;

void ArchiveClient::list_shows(Callback<std::vector<Show>> callback) {
  implementation_->start_task(implementation_->fetch_value<std::vector<Show>>(
                                  {archive_routes::list_shows, "", show_listing_timeout}),
                              std::move(callback));
}

void ArchiveClient::list_segments(SegmentKey first_key, Callback<std::vector<SegmentId>> callback) {
  implementation_->start_task(implementation_->fetch_value<std::vector<SegmentId>>(
                                  {archive_routes::list_segments, serialize_fields(first_key)}),
                              std::move(callback));
}

void ArchiveClient::read_segment(SegmentId id, Callback<Segment> callback) {
  implementation_->start_task(implementation_->fetch_segment(std::move(id)), std::move(callback));
}

void ArchiveClient::read_record(const SegmentId& id, Callback<SegmentRecord> callback) {
  implementation_->start_task(implementation_->fetch_value<SegmentRecord>(
                                  {archive_routes::read_record, serialize_fields(id)}),
                              std::move(callback));
}

void ArchiveClient::poll_reports(Callback<std::vector<SegmentRecord>> callback) {
  implementation_->poll_reports(std::move(callback));
}

}  // namespace voxcast
