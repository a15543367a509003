#pragma once

#include <list>

#include <gtest/gtest.h>

#include "cluster/topology.h"
#include "cluster/virtual_services.h"
#include "control/control_routes.h"
#include "control/control_service.h"
#include "control/log/record_commands.h"
#include "control/log/test_log.h"
#include "control/membership_follower.h"

namespace voxcast::testing_services {

struct NodeDisk {
  std::vector<CommandBatch> batches;
  std::optional<LegacySnapshot> legacy_snapshot;
};

struct MemoryLogStorage : LogStorage {
  explicit MemoryLogStorage(NodeDisk initial_disk) : disk(std::move(initial_disk)) {}
  void append_batch(const CommandBatch& batch) override { disk.batches.push_back(batch); }
  void drop_covered_batches(std::vector<CommandId> first_ids) override {
    std::erase_if(disk.batches,
                  [&](const CommandBatch& batch) { return is_batch_covered(batch, first_ids); });
  }

  NodeDisk disk;
};

inline std::vector<std::string> list_revoked_tickets(const CommandLog& log) {
  std::vector<std::string> ids;
  for (const Revocation& revocation : log.get_revocations().list_revocations())
    ids.push_back(revocation.ticket_id);
  return ids;
}

// A control node at the address "control", its store, and nodes that follow it, in virtual time.
class ControlFixture : public testing::Test {
 protected:
  ControlFixture() { rebuild_store(); }

  Duration get_wall_time() const { return clock.now.time_since_epoch() + wall_clock_offset; }

  // Replaces the store and its control node. The new store starts with entries.
  void rebuild_store(std::map<std::string, KeyValue> entries = {}) {
    if (!stores.empty()) stores.back().is_available = false;
    stores.emplace_back(clock).entries = std::move(entries);
    start_control_node("control-1");
    clock.advance_by(3s);
  }

  // It uses the last store, and takes over the address.
  void start_control_node(const NodeName& name, Duration clock_error = {}) {
    ControlService& service = services.emplace_back(
        stores.back(), ControlServiceOptions{
                           .name = name,
                           .configuration = configuration,
                           .signer = make_test_document_signer(Role::Control, name),
                           .seed = clock.random.draw_bits(),
                           .get_wall_time = [=, this] { return get_wall_time() + clock_error; }});
    servers["control"] = [this, &service](TimePoint, HttpRequest request, HttpResponder responder) {
      ++request_count;
      service.handle_request(std::move(request), std::move(responder));
    };
    clock.machines.push_back(&service);
  }

  // The node serves its log at the address name.
  MembershipFollower& start_node(Role role, const NodeName& name, const NodeDisk& disk = {},
                                 Duration duration = 2s) {
    MemoryLogStorage& storage = storages.emplace_back(disk);
    MembershipFollower& follower = followers.emplace_back(
        clients.emplace_back(clock, servers, role, name),
        MembershipFollowerOptions{
            .control_addresses = {{"control"}},
            .own_record = {.name = name, .role = role, .address = {name, 1}},
            .configuration = node_configuration,
            .signer = make_test_document_signer(role, name),
            .saved = {disk.batches, disk.legacy_snapshot},
            .storage = &storage,
            .handle_change = [this] { handle_change(); },
            .handle_import = [&storage] { storage.disk.legacy_snapshot.reset(); }});
    servers[name] = [&follower](TimePoint, HttpRequest request, HttpResponder responder) {
      follower.handle_request(std::move(request), std::move(responder));
    };
    clock.machines.push_back(&follower);
    clock.advance_by(duration);
    return follower;
  }

  NodeDisk stop_last_node() {
    std::erase(clock.machines, &followers.back());
    followers.pop_back();
    NodeDisk disk = std::move(storages.back().disk);
    storages.pop_back();
    return disk;
  }

  // Returns the disk of a node that has run and stops now.
  NodeDisk take_backup(Role role, const NodeName& name) {
    start_node(role, name);
    servers.erase(name);
    return stop_last_node();
  }

  Result<HttpResponse> send_request(const std::string& target, const std::string& body,
                                    HttpClient* client = nullptr) {
    return clock.wait_for_callback<Result<HttpResponse>>([&](auto callback) {
      (client != nullptr ? *client : operator_client)
          .send_request({"control"}, Role::Control, {.target = target, .body = body}, 5s, callback);
    });
  }

  // Returns the HTTP status.
  int send_node_request(Role role, const NodeName& name, const std::string& target,
                        const std::string& body) {
    servers.try_emplace(name);
    return send_request(target, body, &clients.emplace_back(clock, servers, role, name))->status;
  }

  // As `voxcast node import` does. Returns the HTTP status.
  int import_node_records(const NodeName& name) {
    const auto records = clock.wait_for_callback<Result<HttpResponse>>([&](auto callback) {
      operator_client.send_request({name}, Role::Archive,
                                   {.target = control_routes::export_records}, 5s, callback);
    });
    const int status = send_request(control_routes::import_records, records->body)->status;
    clock.advance_by(3s);
    return status;
  }

  void revoke_tickets(const std::vector<std::string>& ids) {
    std::vector<Revocation> revocations;
    for (const std::string& id : ids) revocations.push_back({id});
    ASSERT_EQ(send_request(control_routes::revoke_tickets, serialize_fields(revocations))->status,
              200);
  }

  void store_batches(std::vector<CommandBatch> batches) {
    const LogPoll poll{.batches = std::move(batches)};
    ASSERT_EQ(send_request(control_routes::poll_log, serialize_fields(poll))->status, 200);
    clock.advance_by(100ms);
  }

  const Membership& get_stored() const { return services.back().get_membership(); }
  const CommandLog& get_stored_log() const { return services.back().get_log(); }

  VirtualClock clock;
  Duration wall_clock_offset = 1000h;
  // Of the control nodes, and of the other nodes.
  Membership configuration{{{.name = "configured", .address = {"host", 1}}},
                           {{"main", StageState::Rehearsal}}};
  Membership node_configuration;
  VirtualHttpClient::Servers servers;
  VirtualHttpClient operator_client{clock, servers, Role::Operator, "operator"};
  std::function<void()> handle_change = [] {};
  int request_count = 0;  // To the control nodes.
  std::list<MemoryStore> stores;
  std::list<ControlService> services;
  std::list<VirtualHttpClient> clients;
  std::list<MemoryLogStorage> storages;
  std::list<MembershipFollower> followers;
};

}  // namespace voxcast::testing_services
