#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <optional>

#include "client/recorded/part_reader.h"
#include "runtime/loop_thread.h"

namespace voxcast {

// Reads the parts of a static export's directory, or of a .vxc file, on a thread of its own.
class FilePartReader : public PartReader {
 public:
  using PartSource = std::function<Result<std::string>(const PartId& id)>;

  // Reads a .vxc file to its end, and fails if it is damaged. handle_result runs on the thread.
  static Result<std::unique_ptr<PartReader>> open(const std::filesystem::path& path,
                                                  ResultHandler handle_result);
  FilePartReader(PartSource read_part, ResultHandler handle_result)
      : read_part_(std::move(read_part)), handle_result_(std::move(handle_result)) {}

  void start_read(TimePoint now, const PartRead& read) override;
  void cancel_read(ReadId /*id*/) override {}

 private:
  PartSource read_part_;
  ResultHandler handle_result_;
  EventLoop loop_;
  LoopThread thread_{loop_};
};

}  // namespace voxcast
