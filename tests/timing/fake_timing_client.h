#pragma once

#include <utility>

#include "timing/timing_document.h"
#include "transport/http.h"

namespace voxcast {

// Holds each request until a test answers it.
struct FakeTimingClient : HttpClient {
  void send_request(const Address&, Role, HttpRequest request, Duration,
                    Callback callback) override {
    requests.emplace(request.server_name, std::pair(request.body, std::move(callback)));
  }
  void answer_request(const NodeName& name, Result<HttpResponse> response) {
    requests.extract(name).mapped().second({}, std::move(response));
  }
  void send_document(const NodeName& name, const TimingDocument& document) {
    answer_request(name, HttpResponse{.body = format_timing_document(document)});
  }

  std::multimap<NodeName, std::pair<std::string, Callback>> requests;  // With each one's body.
};

}  // namespace voxcast
