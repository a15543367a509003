#pragma once

#include "control/log/command_log.h"
#include "control/membership_json.h"

namespace voxcast {

// The Membership that the heads of a log define. Each update reads only the keys that have changed.
class MembershipView {
 public:
  // A node or stage of defaults counts while log has no command for it, until drop_defaults().
  // defaults.stages includes the tombstones.
  MembershipView(const CommandLog& log, Membership defaults);

  // These return true on a change. With defers_live, a stage that would go on air keeps its record
  // until a later call without it.
  bool apply_changes(const std::set<CommandKey>& keys, bool defers_live = false);
  bool drop_defaults(bool keeps_stages = false);

  bool has_deferred_stage() const { return !deferred_stages_.empty(); }
  const Membership& get_membership() const { return membership_; }

 private:
  bool update_node(const NodeName& name);
  bool update_stage(const StageName& name, bool defers_live);

  const CommandLog& log_;
  Membership defaults_;
  Membership membership_;
  std::set<StageName> deferred_stages_;
};

// Each change of the nodes costs every node, so those within this interval are handled together.
inline Duration compute_node_change_interval(const Membership& membership) {
  return std::min<Duration>(std::ssize(membership.nodes) * 500us, 500ms);
}

// membership is the view of log.
MembershipSnapshot make_membership_snapshot(const CommandLog& log, const Membership& membership,
                                            std::string store_id = {});

}  // namespace voxcast
