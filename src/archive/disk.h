#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "core/result.h"
#include "core/time.h"

namespace voxcast {

using SharedContents = std::shared_ptr<const std::string>;

// An archive node's storage, real or simulated. Paths are relative and separated by '/'. Each
// callback runs once, on the caller's thread, after the call has returned; a stalled disk delays it
// without limit. Operations may complete in any order.
class Disk {
 public:
  template <typename Outcome>
  using Callback = std::function<void(TimePoint now, Outcome outcome)>;

  virtual ~Disk() = default;

  // Creates or replaces a file, and its directories, atomically. Success means that it survives a
  // power loss. After a failure, or a power loss before the callback, either version may remain.
  virtual void write_file(std::string path, SharedContents contents, Callback<Status> callback) = 0;
  // Appends to a file, and creates it and its directories if necessary. Success means that contents
  // survives a crash of the process, but not a power loss. After a failure, a part may remain.
  virtual void append_file(std::string path, SharedContents contents,
                           Callback<Status> callback) = 0;
  // Success means that the appends that ended before this call survive a power loss.
  virtual void sync_file(std::string path, Callback<Status> callback) = 0;
  // Fails with ErrorCode::NotFound if the file does not exist.
  virtual void read_file(std::string path, Callback<Result<SharedContents>> callback) = 0;
  virtual void read_file_size(std::string path, Callback<Result<std::size_t>> callback) = 0;
  // Returns the sorted names of files and subdirectories; none if the directory does not exist.
  // The root is "".
  virtual void list_directory(std::string path,
                              Callback<Result<std::vector<std::string>>> callback) = 0;
  virtual void remove_file(std::string path, Callback<Status> callback) = 0;
};

}  // namespace voxcast
