#include "harness/loadtest/disk/emulated_disk.h"

#include "harness/loadtest/cluster/process_inspection.h"
#include "harness/loadtest/descriptor_watcher.h"
#include "harness/loadtest/disk/undo_log.h"
#include "harness/loadtest/disk/write_interceptor.h"
#include "harness/loadtest/harness_thread.h"
#include "runtime/directory.h"

namespace voxcast {
namespace {

class InterceptedDisk final : public EmulatedDisk {
 public:
  InterceptedDisk(const std::filesystem::path& directory,
                  const std::filesystem::path& link_directory)
      : path_prefix_(directory / ""), undo_log_(directory, link_directory) {}

  ~InterceptedDisk() override {
    intercepted_thread_.stop();
    server_thread_.stop();
  }

  Status start_threads() {
    intercepted_thread_.start("disk-parent", ThreadPriority::Normal);
    auto interceptor =
        intercepted_thread_.call_function(WriteInterceptor::intercept_current_thread);
    VOXCAST_RETURN_IF_ERROR(interceptor);
    interceptor_ = std::move(*interceptor);
    watcher_.emplace(server_thread_.get_loop(), interceptor_.get_descriptor(), [this] {
      while (const std::optional<WriteCall> call = interceptor_.receive_call()) handle_call(*call);
    });
    server_thread_.start("disk", ThreadPriority::High);
    return {};
  }

  Status attach_process(const std::function<Status()>& start_process) override {
    return intercepted_thread_.call_function(start_process);
  }

  void set_conditions(bool is_stalled, bool is_full) override {
    server_thread_.call_function([&] {
      is_stalled_ = is_stalled;
      is_full_ = is_full;
      for (const WriteCall& call : std::exchange(stalled_calls_, {})) {
        if (interceptor_.is_pending(call)) handle_call(call);
      }
    });
  }

  Status discard_unsynced_writes() override {
    return server_thread_.call_function([&] {
      return recording_status_ ? undo_log_.discard_unsynced_writes() : recording_status_;
    });
  }

  Status commit_entries() override {
    return server_thread_.call_function([&] { return undo_log_.commit_entries(); });
  }

 private:
  void handle_call(const WriteCall& call) {
    if (!is_on_disk(call)) return interceptor_.resume_call(call);
    if (is_stalled_) return stalled_calls_.push_back(call);
    if (is_full_ && call.kind == WriteCall::Kind::Write) {
      return interceptor_.resume_call(call, ENOSPC);
    }
    if (Status status = record_call(call); !status && interceptor_.is_pending(call)) {
      recording_status_ = std::move(status);
    }
    interceptor_.resume_call(call);
  }

  bool is_on_disk(const WriteCall& call) const {
    std::error_code error;
    const auto path = std::filesystem::read_symlink(call.get_descriptor_path(), error);
    return (path.string() + "/").starts_with(path_prefix_);
  }

  Status record_call(const WriteCall& call) {
    if (call.kind == WriteCall::Kind::Sync)
      return undo_log_.record_sync(call.get_descriptor_path());
    const off_t begin =
        call.offset ? *call.offset : get_descriptor_position(call.thread_id, call.descriptor);
    return undo_log_.record_write(
        call.get_descriptor_path(), begin,
        call.size ? begin + *call.size : std::numeric_limits<off_t>::max());
  }

  HarnessThread intercepted_thread_;
  HarnessThread server_thread_;  // Once started, the only user of the members below.
  std::string path_prefix_;
  WriteInterceptor interceptor_;
  std::optional<DescriptorWatcher> watcher_;
  UndoLog undo_log_;
  Status recording_status_;
  bool is_stalled_ = false;
  bool is_full_ = false;
  std::vector<WriteCall> stalled_calls_;
};

}  // namespace

Result<std::unique_ptr<EmulatedDisk>> EmulatedDisk::create(const std::filesystem::path& directory) {
  const std::filesystem::path link_directory = directory.string() + ".durable";
  VOXCAST_RETURN_IF_ERROR(create_durable_directories(link_directory));
  // The kernel reports the paths of descriptors without symbolic links.
  auto disk = std::make_unique<InterceptedDisk>(std::filesystem::weakly_canonical(directory),
                                                link_directory);
  VOXCAST_RETURN_IF_ERROR(disk->start_threads());
  return {std::move(disk)};
}

}  // namespace voxcast
