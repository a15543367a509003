#include "archive/archive_client.h"

#include <fmt/core.h>

#include "archive/archive_routes.h"
#include "archive/report_follower.h"
#include "archive/storage/sealed_file.h"
#include "cluster/http_call.h"
#include "protocol/field_serialization.h"

namespace voxcast {
namespace {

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
      : client_(client), nodes_(client_, addresses, Role::Archive), follower_(client_, addresses) {}

  template <typename Value>
  void start_task(Task<Result<Value>> task, Callback<Value> callback) {
    tasks_.start_task(std::move(task), bind_response_time(std::move(callback)));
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

  void poll_reports(Callback<std::vector<SegmentRecord>> callback) {
    follower_.poll_reports(bind_response_time(std::move(callback)));
  }

  void follow_node(const Address& address) { follower_.add_node(address); }
  void track_gaps() { follower_.track_gaps(); }

 private:
  template <typename Value>
  std::function<void(Result<Value>)> bind_response_time(Callback<Value> callback) {
    return [this, callback = std::move(callback)](Result<Value> result) {
      callback(client_.get_response_time(), std::move(result));
    };
  }

  TimedHttpClient client_;
  NodeGroupClient nodes_;
  ReportFollower follower_;
  TaskGroup tasks_;
};

ArchiveClient::ArchiveClient(HttpClient& http_client, std::vector<Address> archive_addresses)
    : implementation_(std::make_unique<Implementation>(http_client, archive_addresses)) {}

ArchiveClient::~ArchiveClient() = default;

void ArchiveClient::list_shows(Callback<std::vector<Show>> callback) {
  implementation_->start_task(
      implementation_->fetch_value<std::vector<Show>>(
          {archive_routes::list_shows, "", archive_routes::show_listing_timeout}),
      std::move(callback));
}

void ArchiveClient::find_show_remainder(const SegmentKey& key,
                                        Callback<std::optional<IntervalRange>> callback) {
  implementation_->start_task(implementation_->fetch_value<std::optional<IntervalRange>>(
                                  {archive_routes::find_show_remainder, serialize_fields(key)}),
                              std::move(callback));
}

void ArchiveClient::list_gaps(const Show& show, Callback<std::vector<IntervalRange>> callback) {
  implementation_->start_task(implementation_->fetch_value<std::vector<IntervalRange>>(
                                  {archive_routes::list_gaps, serialize_fields(show),
                                   archive_routes::show_listing_timeout}),
                              std::move(callback));
}

void ArchiveClient::list_events(const StageName& stage, Callback<std::vector<ShowEvent>> callback) {
  implementation_->start_task(implementation_->fetch_value<std::vector<ShowEvent>>(
                                  {archive_routes::list_events, serialize_fields(stage)}),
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

void ArchiveClient::follow_node(const Address& address) { implementation_->follow_node(address); }

void ArchiveClient::track_gaps() { implementation_->track_gaps(); }

}  // namespace voxcast
