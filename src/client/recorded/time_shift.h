#pragma once

#include <array>

#include "client/recorded/recording_player.h"
#include "client/recorded/relay_part_reader.h"
#include "client/viewer_types.h"

namespace voxcast {

// The part of a ViewerClient that plays recordings: its player, the player's source, and what the
// application is told about them.
class TimeShift : public StateMachine {
 public:
  // Without external_reader, the recording comes from the viewer's relay.
  TimeShift(Transport& transport, PartReader* external_reader)
      : relay_reader_(transport),
        player_(external_reader != nullptr ? *external_reader : relay_reader_) {}

  bool is_active() const { return player_.get_state() != PlayerState::Stopped; }
  RecordingPlayer& get_player() { return player_; }
  const RecordingPlayer& get_player() const { return player_; }

  // connection is that of the primary session, or 0.
  void set_relay(ConnectionId connection, Duration round_trip_time, bool allows_rewind);
  // Returns false unless message is an answer to a PartRequest.
  bool handle_message(TimePoint now, ConnectionId connection, ByteSpan message);
  // Takes statistics with the state that a live viewer would have. While is_active(), that is
  // replaced unless it is a refusal.
  void update_statistics(TimePoint now, ViewerStatistics& statistics);

  void handle_timeout(TimePoint now) override;
  TimePoint get_next_timeout() const override;

 private:
  void pass_results(TimePoint now);
  ViewerState get_playback_state(const ViewerStatistics& statistics) const;

  RelayPartReader relay_reader_;
  RecordingPlayer player_;
  bool is_interrupted_ = false;
  TimePoint update_time_;  // Of update_statistics().
  // Of live playback, the latest last.
  std::array<TimePoint, 3> interruption_times_ = {TimePoint::min(), TimePoint::min(),
                                                  TimePoint::min()};
};

}  // namespace voxcast
