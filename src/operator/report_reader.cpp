#include "operator/report_reader.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include <fmt/format.h>

#include "control/json_types.h"
#include "protocol/field_serialization.h"
#include "viewing/viewing_report.h"
#include "viewing/viewing_uploader.h"

namespace voxcast {
namespace {

using Json = nlohmann::json;

constexpr Duration show_list_timeout = 3s;
constexpr Duration page_timeout = 15s;
// A collector that was down has missed some records.
constexpr std::size_t min_copy_count = viewing_copy_count - 1;
// Each holds all copies of a show's records in memory.
constexpr long max_show_reader_count = 4;

// The nodes that may have records, and those of them that have failed a request.
class Collectors {
 public:
  explicit Collectors(const std::vector<NodeRecord>& nodes) : role_(get_collector_role(nodes)) {
    // Control nodes keep what they collected before the cluster had archive nodes.
    std::ranges::copy_if(nodes, std::back_inserter(nodes_), [](const NodeRecord& node) {
      return node.role == Role::Archive || node.role == Role::Control;
    });
    node_count_ = static_cast<std::size_t>(std::ranges::count(nodes_, role_, &NodeRecord::role));
  }

  // Runs fetch(node) for each node that has not failed, and concatenates the results.
  template <typename Element, typename Fetcher>
  Task<std::vector<Element>> gather_elements(TaskTimer& timer, Fetcher fetch) {
    std::vector<Task<Result<std::vector<Element>>>> tasks;
    tasks.reserve(nodes_.size());
    for (const NodeRecord& node : nodes_) tasks.push_back(fetch(node));
    auto results = co_await gather_results(timer, std::move(tasks));
    std::vector<Element> elements;
    std::vector<NodeRecord> nodes = std::exchange(nodes_, {});
    for (std::size_t index = 0; index < nodes.size(); ++index) {
      if (results[index]) {
        std::ranges::move(*results[index], std::back_inserter(elements));
        nodes_.push_back(nodes[index]);
      } else if (nodes[index].role == role_) {
        failed_names_.push_back(nodes[index].name);
        last_error_ = results[index].error().message;
      }
    }
    co_return elements;
  }

  bool have_all_failed() const { return failed_names_.size() == node_count_; }
  Status check_completeness() const {
    if (failed_names_.size() < std::min(node_count_, min_copy_count)) return {};
    return make_error(ErrorCode::Unavailable,
                      fmt::format("records may be missing, since {} did not answer ({})",
                                  fmt::join(failed_names_, ", "), last_error_));
  }
  Json describe_completeness() const {
    return {{"is_complete", static_cast<bool>(check_completeness())},
            {"unreachable_nodes", failed_names_}};
  }

 private:
  Role role_;
  std::vector<NodeRecord> nodes_;
  std::size_t node_count_ = 0;  // Of role_.
  std::vector<NodeName> failed_names_;
  std::string last_error_;
};

Task<Result<std::vector<StoredShow>>> fetch_shows(HttpClient& client, NodeRecord node) {
  const HttpCall call{viewing_routes::list_shows, "", show_list_timeout};
  co_return parse_fields<std::vector<StoredShow>>(co_await call_node(client, node, call));
}

Task<Result<std::vector<ViewingRecord>>> fetch_records(HttpClient& client, NodeRecord node,
                                                       ViewingQuery query) {
  std::vector<ViewingRecord> records;
  while (true) {
    const HttpCall call{viewing_routes::find_records, serialize_fields(query), page_timeout};
    auto page = parse_fields<std::vector<ViewingRecord>>(co_await call_node(client, node, call));
    VOXCAST_CO_RETURN_IF_ERROR(page);
    std::ranges::move(*page, std::back_inserter(records));
    if (page->size() < ViewingQuery::page_record_count) co_return records;
    query.last_record = records.back();
  }
}

Error make_missing_show_error(const ReportRequest& request) {
  return make_error(
      ErrorCode::NotFound,
      fmt::format("no viewing of {}{} is recorded",
                  request.show_id ? fmt::format("show {} of ", *request.show_id) : "",
                  request.stage.empty() ? "any stage" : "stage " + quote_text(request.stage)));
}

}  // namespace

Task<Result<Report>> ReportReader::read_report(std::vector<NodeRecord> nodes,
                                               ReportRequest request) {
  const std::size_t id_size = request.ticket_id.size();
  if (request.kind == ReportKind::Ticket && (id_size == 0 || id_size > max_name_size)) {
    // The text may be a damaged ticket, so it is not quoted.
    co_return make_error(
        ErrorCode::InvalidInput,
        fmt::format("the ticket id has {} bytes; expected 1 to {}", id_size, max_name_size));
  }
  const bool is_show = request.kind == ReportKind::Show;
  if (is_show && show_reader_token_.use_count() > max_show_reader_count) {
    co_return make_error(
        ErrorCode::Unavailable,
        fmt::format("{} reports of shows are in progress; repeat the request later",
                    max_show_reader_count));
  }
  const std::shared_ptr<int> token = is_show ? show_reader_token_ : nullptr;
  co_return co_await collect_report(std::move(nodes), std::move(request));
}

Task<Result<Report>> ReportReader::collect_report(std::vector<NodeRecord> nodes,
                                                  ReportRequest request) {
  HttpClient& http = client_.get_http_client();
  Collectors collectors(nodes);
  const auto fetch_node_shows = [&](const NodeRecord& node) { return fetch_shows(http, node); };
  const std::vector<StoredShow> shows = merge_shows(
      co_await collectors.gather_elements<StoredShow>(client_.get_timer(), fetch_node_shows));
  if (collectors.have_all_failed()) co_return collectors.check_completeness().error();
  if (request.kind == ReportKind::Shows) {
    Json document = collectors.describe_completeness();
    document["shows"] = Json::array();
    for (const StoredShow& show : shows) {
      if (request.stage.empty() || show.key.stage == request.stage)
        document["shows"].push_back(describe_show(show));
    }
    co_return Report{dump_json(document), collectors.check_completeness()};
  }

  ViewingQuery query{.ticket_id = request.ticket_id};
  std::optional<StoredShow> show;
  if (request.kind == ReportKind::Show) {
    const StoredShow* match = find_show(shows, request.stage, request.show_id);
    if (match == nullptr) {
      VOXCAST_CO_RETURN_IF_ERROR(collectors.check_completeness());
      co_return make_missing_show_error(request);
    }
    show = *match;
    query = {.show = match->key};
  }
  const auto fetch_node_records = [&](const NodeRecord& node) {
    return fetch_records(http, node, query);
  };
  std::vector<ViewingRecord> records =
      co_await collectors.gather_elements<ViewingRecord>(client_.get_timer(), fetch_node_records);
  if (collectors.have_all_failed()) co_return collectors.check_completeness().error();
  std::function<std::string()> compute = [records = std::move(records), shows, show, request,
                                          document = collectors.describe_completeness()]() mutable {
    merge_records(records);
    if (request.is_csv) return format_viewings_csv(records, shows);
    document.update(show ? summarize_show(*show, records)
                         : Json{{"ticket_id", request.ticket_id},
                                {"viewings", describe_viewings(records, shows)}});
    return dump_json(document);
  };
  std::string text = co_await compute_text(std::move(compute));
  co_return Report{std::move(text), collectors.check_completeness()};
}

Task<std::string> ReportReader::compute_text(std::function<std::string()> compute) {
  Completion<std::string> completion;
  worker_.post_job([&loop = client_.get_loop(), compute = std::move(compute),
                    callback = completion.make_callback()] {
    loop.post(
        [callback, text = compute()](TimePoint now) mutable { callback(now, std::move(text)); });
  });
  co_return co_await completion;
}

}  // namespace voxcast
