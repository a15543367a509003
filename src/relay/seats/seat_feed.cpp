#include "relay/seats/seat_feed.h"

namespace voxcast {
namespace {

constexpr Duration acknowledgment_timeout = SeatReport::interval / 2;
// About 200 seats, which a registrar adds in under a millisecond.
constexpr std::size_t max_unacknowledged_count = 16;

}  // namespace

void SeatFeed::handle_acknowledgment(std::uint64_t sequence_number) {
  std::erase_if(sent_reports_, [&](const SentReport& report) {
    return report.sequence_number == sequence_number;
  });
}

std::vector<SeatReport> SeatFeed::poll_reports(
    TimePoint now, const std::function<Seat(const ViewerKey&)>& get_seat) {
  for (; !sent_reports_.empty() && now >= sent_reports_.front().time + acknowledgment_timeout;
       sent_reports_.pop_front()) {
    unsent_viewers_.insert(sent_reports_.front().viewers.begin(),
                           sent_reports_.front().viewers.end());
  }
  std::vector<SeatReport> reports;
  while (sent_reports_.size() < max_unacknowledged_count &&
         (!unsent_viewers_.empty() || now >= heartbeat_time_)) {
    heartbeat_time_ = now + SeatReport::interval;
    SeatReport& report = reports.emplace_back(SeatReport{{}, ++sequence_number_, shard_index_});
    SentReport& sent = sent_reports_.emplace_back(SentReport{sequence_number_, now});
    for (DatagramBudget budget; !unsent_viewers_.empty();) {
      Seat seat = get_seat(*unsent_viewers_.begin());
      if (!budget.add_element(seat)) break;
      report.seats.push_back(std::move(seat));
      sent.viewers.push_back(std::move(unsent_viewers_.extract(unsent_viewers_.begin()).value()));
    }
  }
  return reports;
}

}  // namespace voxcast
