#include "control/member_scrubber.h"

#include <algorithm>

#include <fmt/format.h>

#include "control/store_keys.h"

namespace voxcast {
namespace {

constexpr std::int64_t keys_per_page = 256;

}  // namespace

MemberScrubber::MemberScrubber(KeyValueStore& store, std::size_t member_count,
                               RevisionFetcher fetch_peer_revisions)
    : store_(store),
      member_count_(member_count),
      fetch_peer_revisions_(std::move(fetch_peer_revisions)) {}

Task<Status> MemberScrubber::scrub_next_page() {
  const auto page = co_await store_.await_transaction(
      {.reads = {{.begin = last_key_ + '\0', .end = "\xff", .limit = keys_per_page}}});
  VOXCAST_CO_RETURN_IF_ERROR(page);
  last_key_ = std::ssize(page->reads[0]) == keys_per_page ? page->reads[0].back().key : "";

  const std::vector<std::int64_t> revisions = co_await fetch_peer_revisions_();
  const auto later = co_await store_.await_transaction({.reads = {{store_keys::version_key}}});
  VOXCAST_CO_RETURN_IF_ERROR(later);
  const std::size_t differing_count = std::ranges::count_if(revisions, [&](std::int64_t revision) {
    return revision < page->revision || revision > later->revision;
  });
  if (differing_count <= member_count_ / 2) co_return Status();
  co_return make_error(ErrorCode::Corrupt,
                       fmt::format("its revision is {}, but the other members have {}",
                                   later->revision, fmt::join(revisions, ", ")));
}

}  // namespace voxcast
