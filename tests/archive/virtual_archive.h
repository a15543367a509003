#pragma once

#include <deque>

#include <gtest/gtest.h>

#include "archive/archive_client.h"
#include "archive/archive_service.h"
#include "archive/test_segments.h"
#include "cluster/virtual_services.h"
#include "control/test_signature.h"

namespace voxcast::testing_services {

class MemoryDisk : public Disk {
 public:
  explicit MemoryDisk(VirtualClock& clock) : clock_(clock) {}

  void write_file(std::string path, SharedContents contents, Callback<Status> callback) override {
    run_operation([=, this] {
      if (is_full && path.find('/') != std::string::npos)
        return callback(clock_.now, make_error(ErrorCode::Io, "disk full"));
      files[path] = contents;
      unreadable_paths.erase(path);
      written_paths.push_back(path);
      callback(clock_.now, {});
    });
  }

  void append_file(std::string path, SharedContents contents, Callback<Status> callback) override {
    run_operation([=, this] {
      if (is_full) return callback(clock_.now, make_error(ErrorCode::Io, "disk full"));
      SharedContents& file = files[path];
      file = std::make_shared<std::string>((file ? *file : "") + *contents);
      callback(clock_.now, {});
    });
  }

  void sync_file(std::string path, Callback<Status> callback) override {
    run_operation([=, this, contents = files.contains(path) ? files[path] : nullptr] {
      if (contents) synced_logs[path] = contents;
      callback(clock_.now, {});
    });
  }

  // For a power loss: keeps of each log only what sync_file() has covered.
  void drop_unsynced_appends() {
    std::erase_if(files, [&](const auto& file) {
      return file.first.ends_with(".log") && !synced_logs.contains(file.first);
    });
    for (auto& [path, contents] : files) {
      if (synced_logs.contains(path)) contents = synced_logs[path];
    }
  }

  void read_file(std::string path, Callback<Result<SharedContents>> callback) override {
    run_operation([=, this] {
      if (unreadable_paths.contains(path))
        return callback(clock_.now, make_error(ErrorCode::Io, "cannot read " + path));
      if (files.contains(path)) return callback(clock_.now, files[path]);
      callback(clock_.now, make_error(ErrorCode::NotFound, path));
    });
  }

  void read_file_size(std::string path, Callback<Result<std::size_t>> callback) override {
    read_file(path, [callback](TimePoint now, const Result<SharedContents>& contents) {
      if (!contents) return callback(now, contents.error());
      callback(now, (*contents)->size());
    });
  }

  void list_directory(std::string path,
                      Callback<Result<std::vector<std::string>>> callback) override {
    run_operation([this, prefix = path.empty() ? path : path + "/", callback] {
      std::set<std::string> names;
      for (auto file = files.lower_bound(prefix);
           file != files.end() && file->first.starts_with(prefix); ++file) {
        names.insert(file->first.substr(prefix.size(),
                                        file->first.find('/', prefix.size()) - prefix.size()));
      }
      callback(clock_.now, std::vector(names.begin(), names.end()));
    });
  }

  void remove_file(std::string path, Callback<Status> callback) override {
    run_operation([=, this] {
      files.erase(path);
      callback(clock_.now, {});
    });
  }

  std::map<std::string, SharedContents> files;
  std::map<std::string, SharedContents> synced_logs;
  std::vector<std::string> written_paths;
  std::set<std::string> unreadable_paths;  // Until they are written again.
  bool is_full = false;                    // Except for the reserve of a FileDisk.
  bool is_stalled = false;
  int power_loss_count = 0;  // An increment drops the pending operations.

 private:
  void run_operation(const std::function<void()>& operation) {
    clock_.run_soon([=, this, expected_count = power_loss_count] {
      if (power_loss_count != expected_count) return;
      is_stalled ? run_operation(operation) : operation();
    });
  }

  VirtualClock& clock_;
};

class VirtualJobRunner : public JobRunner {
 public:
  explicit VirtualJobRunner(VirtualClock& clock) : clock_(clock) {}

  void start_job(const std::function<void()>& job, const Callback& callback) override {
    if (duration == 0us) return JobRunner::start_job(job, callback);
    clock_.run_after(duration, [=, this] {
      job();
      callback(clock_.now, {});
    });
  }

  Duration duration{};

 private:
  VirtualClock& clock_;
};

// Three ArchiveServices that record one stage, and a client that follows their reports.
class VirtualArchive {
 public:
  struct Node {
    NodeName name;
    MemoryDisk disk;
    VirtualHttpClient client;
    std::unique_ptr<ArchiveService> service;
    ClusterTime subscribed_time;
  };

  static inline const StageName stage = "main <stage>/..";

  explicit VirtualArchive(std::uint64_t seed = 1) : clock(seed) {
    membership.stages = {{.name = stage, .frame_rate_hz = 1 / to_seconds(test_frame_interval)}};
    for (const char* name : {"a", "b", "c"}) {
      membership.nodes.push_back({.name = name, .role = Role::Archive, .address = {name}});
      nodes.push_back(
          {name, MemoryDisk(clock), VirtualHttpClient(clock, servers, Role::Archive, name)});
    }
    for (Node& node : nodes) start_node(node);
  }

  void start_node(Node& node) {
    node.service = std::make_unique<ArchiveService>(
        node.client, store, node.disk, node.name, ++run_count_,
        make_test_document_signer(Role::Archive, node.name), jobs, RewindResources{&jobs});
    node.service->set_membership(membership);
    clock.machines.push_back(node.service.get());
    connect_node(node);
  }

  void broadcast_membership() {
    for (Node& node : nodes) {
      if (node.service) node.service->set_membership(membership);
    }
  }

  void connect_node(Node& node) {
    node.subscribed_time = get_cluster_time();
    servers[node.name] = [&node](TimePoint, HttpRequest request, HttpResponder responder) {
      node.service->handle_request(std::move(request), std::move(responder));
    };
  }

  void stop_node(Node& node) {
    servers.erase(node.name);
    std::erase(clock.machines, node.service.get());
    node.service.reset();
    ++node.disk.power_loss_count;
  }

  // Advances the time; each connected node cuts a segment at the end of each interval.
  void record_for(Duration duration) {
    for (const ClusterTime end = get_cluster_time() + duration; get_cluster_time() < end;) {
      const IntervalIndex index = get_interval_index(get_cluster_time());
      clock.advance_by(std::min(end, get_interval_start(index + 1)) - get_cluster_time());
      if (get_interval_index(get_cluster_time()) == index) break;
      ++recorded_count;
      for (Node& node : nodes) {
        if (!servers.contains(node.name)) continue;
        for (const Segment& segment : cut_test_segments({stage, index}, node.subscribed_time))
          node.service->add_segment(segment);
      }
    }
  }

  void follow_reports() {
    client.poll_reports([this](TimePoint, const auto& records) {
      if (records) reports.insert(reports.end(), records->begin(), records->end());
      clock.run_after(100ms, [this] { follow_reports(); });
    });
  }

  Result<std::vector<SegmentId>> list_segments(IntervalIndex first_index = 0) {
    return clock.wait_for_callback<Result<std::vector<SegmentId>>>(
        [&](auto callback) { client.list_segments({stage, first_index}, callback); });
  }

  Result<std::vector<Show>> list_shows() {
    return clock.wait_for_callback<Result<std::vector<Show>>>(
        [&](auto callback) { client.list_shows(callback); });
  }

  // Returns the HTTP status of node a.
  int request_status(Role role, const std::string& target, const std::string& body) {
    VirtualHttpClient caller(clock, servers, role, "c");
    return clock
        .wait_for_callback<Result<HttpResponse>>([&](auto callback) {
          caller.send_request({"a"}, Role::Archive, {.target = target, .body = body}, 1s, callback);
        })
        ->status;
  }

  void expect_replay(const SegmentRecord& record) {
    const auto segment = clock.wait_for_callback<Result<Segment>>(
        [&](auto callback) { client.read_segment(record.get_id(), callback); });
    ASSERT_TRUE(segment) << segment.error().message;
    EXPECT_TRUE(serialize_segment(*segment).record == record);
  }

  ClusterTime get_cluster_time() const { return ClusterTime(clock.now.time_since_epoch()); }

  VirtualClock clock;
  MemoryStore store{clock};
  VirtualJobRunner jobs{clock};
  VirtualHttpClient::Servers servers;
  std::deque<Node> nodes;
  VirtualHttpClient operator_client{clock, servers, Role::Operator, "operator"};
  ArchiveClient client{operator_client, {{"a"}, {"b"}, {"c"}}};
  std::deque<SegmentRecord> reports;
  std::size_t recorded_count = 0;
  Membership membership;

 private:
  std::uint64_t run_count_ = 0;
};

}  // namespace voxcast::testing_services
