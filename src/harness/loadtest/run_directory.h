#pragma once

#include <cstdio>
#include <filesystem>
#include <memory>

#include "core/result.h"

namespace voxcast {

// The files that a run writes and scoring reads.
struct RunDirectory {
  std::filesystem::path path;

  std::filesystem::path get_record_path() const { return path / "record.bin"; }
  // Written only by part 0.
  std::filesystem::path get_streams_path() const { return path / "streams.bin"; }
};

// A new directory under $TMPDIR that is removed when this object is destroyed or this process is
// killed.
class TemporaryRunDirectory {
 public:
  static Result<TemporaryRunDirectory> create();

  const std::filesystem::path& get_path() const { return path_; }

 private:
  std::filesystem::path path_;
  std::unique_ptr<std::FILE, int (*)(std::FILE*)> remover_input_{nullptr, ::pclose};
};

}  // namespace voxcast
