#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>

#include "runtime/event_loop.h"

namespace voxcast {

// Calls read_input on an event loop whenever a descriptor, which it does not own, is readable.
// Destroy it while the loop is stopped.
class DescriptorWatcher {
 public:
  DescriptorWatcher(EventLoop& loop, int descriptor, std::function<void()> read_input)
      : descriptor_(loop.get_io_context(), descriptor), read_input_(std::move(read_input)) {
    wait_for_input();
  }
  ~DescriptorWatcher() { descriptor_.release(); }

 private:
  void wait_for_input() {
    descriptor_.async_wait(boost::asio::posix::descriptor_base::wait_read,
                           [this](const boost::system::error_code& error) {
                             if (error) return;
                             read_input_();
                             wait_for_input();
                           });
  }

  boost::asio::posix::stream_descriptor descriptor_;
  std::function<void()> read_input_;
};

}  // namespace voxcast
