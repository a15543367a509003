#pragma once

#include <memory>
#include <string>

#include "runtime/event_loop.h"
#include "transport/transport.h"

namespace voxcast {

// The sockets of a viewer: outgoing connections of both kinds, without a certificate. Unlike
// Network, it has no server and builds on every platform. Destroy it outside its own callbacks.
class ClientNetwork : public Transport {
 public:
  static Result<std::unique_ptr<ClientNetwork>> create(EventLoop& loop,
                                                       const std::string& ca_certificate_pem);

  // Call it before the first connection. The caller drives the handler's timeouts.
  virtual void set_handler(ConnectionHandler& handler) = 0;
};

}  // namespace voxcast
