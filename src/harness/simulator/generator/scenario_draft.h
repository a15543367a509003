#pragma once

#include <deque>
#include <string>
#include <vector>

#include <fmt/format.h>

#include "core/random.h"
#include "harness/scenario/scenario.h"

namespace voxcast::generator {

template <typename Value>
Value draw_choice(Random& random, std::initializer_list<Value> values) {
  return values.begin()[random.draw_index(values.size())];
}

using TextChoices = std::initializer_list<std::string_view>;

// A TOML inline table. Chained calls are sequenced, so their random draws have a defined order.
class InlineTable {
 public:
  explicit InlineTable(Random& random) : random_(&random) {}

  // value is TOML text.
  InlineTable& set_value(std::string_view key, std::string_view value) {
    return append_fields(fmt::format("{} = {}", key, value));
  }
  InlineTable& set_name(std::string_view key, std::string_view name) {
    return set_value(key, fmt::format("\"{}\"", name));
  }
  InlineTable& set_number(std::string_view key, double value) {
    return set_value(key, fmt::format("{:.6g}", value));
  }
  InlineTable& draw_value(std::string_view key, TextChoices values) {
    return set_value(key, draw_choice(*random_, values));
  }
  InlineTable& draw_name(std::string_view key, TextChoices names) {
    return set_name(key, draw_choice(*random_, names));
  }
  InlineTable& draw_number(std::string_view key, double low, double high) {
    return set_number(key, random_->draw_uniform(low, high));
  }
  InlineTable& append_fields(std::string_view fields) {
    fields_.emplace_back(fields);
    return *this;
  }

  std::string format_text() const { return fmt::format("{{ {} }}", fmt::join(fields_, ", ")); }

 private:
  Random* random_;
  std::vector<std::string> fields_;
};

struct LinkProfile {
  std::string_view name;
  std::string_view fields;  // Empty: each field is drawn separately.
  int viewers_per_link = 1;
};

struct CohortDraft {
  std::string name;
  LinkProfile link;
  bool has_cross_traffic = false;
};

// The cluster and audience of a generated scenario, to which a timeline adds events and criteria.
struct ScenarioDraft {
  explicit ScenarioDraft(std::uint64_t seed) : random(Random(seed).derive_stream("generator")) {}

  InlineTable& add_event(double at_s, std::string_view kind) {
    return events.emplace_back(random)
        .set_number("at_s", std::max(0.0, at_s))
        .set_name("kind", kind);
  }
  InlineTable& add_criterion(std::string_view promise, std::string_view metric) {
    return criteria.emplace_back(random).set_name("source", promise).set_name("metric", metric);
  }
  CohortDraft& draw_cohort() { return cohorts[random.draw_index(cohorts.size())]; }
  // The link keeps 5 Mbit/s, and 1.5 Mbit/s for each of its viewers.
  InlineTable& add_rate_drop(double at_s, const CohortDraft& cohort) {
    const double min_rate_mbps = std::max(5.0, 1.5 * cohort.link.viewers_per_link);
    return add_event(at_s, "link_change")
        .set_name("cohort", cohort.name)
        .draw_number("downlink_mbps", min_rate_mbps, min_rate_mbps + 7)
        .draw_value("ramp_ms", {"0", "200"});
  }

  Random random;
  bool is_sold_out = false;  // More viewers are offered than the relays can admit.
  int stage_count = 1;
  int encoder_count = 0;
  int relay_count = 0;
  double duration_s = 0;
  std::vector<std::string_view> region_names;
  std::vector<CohortDraft> cohorts;
  std::deque<InlineTable> events;
  std::deque<InlineTable> criteria;
};

// Each timeline sets duration_s and adds the criteria that depend on the times of its events.

// 2 to 8 short events of any kind in 18 s, many during the recovery from another.
void add_overlapping_faults(ScenarioDraft& draft);
// Three encoder or relay faults of up to 33 s in sequence, and up to two permanent conditions.
void add_sequential_faults(ScenarioDraft& draft);
// A partition across all roles with restarts during it, and then a slow link of one node.
// Returns the interval of the partition.
Interval add_partition_faults(ScenarioDraft& draft);
// A hold that starts or ends during the partition, or spans it. It draws nothing from draft.random.
void add_stage_hold(ScenarioDraft& draft, Interval partition, std::uint64_t seed);
// Adds the hold of add_stage_hold() and a later one. Every control node loses its disk near one or
// two of the four commands.
void add_holds_and_etcd_losses(ScenarioDraft& draft, Interval partition, std::uint64_t seed);

}  // namespace voxcast::generator
