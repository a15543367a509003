#pragma once

#include "archive/spool/spool.h"
#include "archive/storage/file_disk.h"
#include "node/node_process.h"
#include "runtime/loop_thread.h"

namespace voxcast {

// Runs a Spool on its own thread, since serializing one segment would delay a live frame. All
// methods are for the thread of the process's loop.
class ThreadedSpool : public MediaRecorder {
 public:
  // Adds the spool's route to process.
  ThreadedSpool(NodeProcess& process, const SpoolOptions& options);
  // Writes what the archive has not reported.
  ~ThreadedSpool() override;

  void record_media(TimePoint now, RecordedMedia media) override;
  void record_uptime(const StageName& stage, ClusterTime time) override;
  TimePoint get_live_report_time(const StageName& stage) const override {
    return status_.get_live_report_time(stage);
  }
  const SpoolStatus& get_status() const { return status_; }

 private:
  EventLoop loop_;
  FileDisk disk_;
  Spool spool_;
  SpoolStatus status_;
  std::optional<LoopThread> thread_;
};

}  // namespace voxcast
