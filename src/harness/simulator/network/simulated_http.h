#pragma once

#include <map>

#include "harness/simulator/network/endpoint.h"
#include "transport/http.h"

namespace voxcast::simulation {

// A process's HTTPS client and server. A request or response takes the backbone's delay plus its
// transmission time. During a partition it is retransmitted with TCP's backoff, so a request may
// arrive after its caller has given up.
class SimulatedHttp : public HttpClient {
 public:
  explicit SimulatedHttp(Endpoint& endpoint) : endpoint_(endpoint) {}

  void set_handler(HttpHandler handler) { handler_ = std::move(handler); }
  // Fails the requests that this process has not answered, as the operating system does after a
  // kill.
  void reset_requests();

  void send_request(const Address& address, Role expected_role, HttpRequest request,
                    Duration timeout, Callback callback) override;

 private:
  struct Caller {
    Endpoint* endpoint;
    std::uint32_t run_index;
    std::uint64_t request_id;
  };

  static void accept_request(Endpoint& server, const Caller& caller, HttpRequest request);
  static void send_response(Endpoint& server, const Caller& caller, Result<HttpResponse> response);
  void complete_request(std::uint64_t request_id, Result<HttpResponse> response);

  Endpoint& endpoint_;
  HttpHandler handler_;
  std::uint64_t last_request_id_ = 0;
  std::map<std::uint64_t, Callback> sent_requests_;
  std::map<std::uint64_t, Caller> received_requests_;
};

}  // namespace voxcast::simulation
