#pragma once

#include <optional>

#include "core/time.h"

namespace voxcast {

// Predicts what a link of varying capacity, such as a cellular one, delivers during the next few
// frames. Rates are in wire bytes per second. journal/capacity-forecast.md has the alternatives.
//
// Such a link serves packets in bursts, so short trains arrive far faster than its capacity, most
// of all while that is low. The forecast therefore divides the delivered bytes by all the time for
// which they waited. On a steady link that would count jitter as a lack of capacity, so there the
// trains' rate is used unchanged.
class CapacityForecast {
 public:
  // The link delivered size bytes within elapsed, and had bytes to deliver for busy_time of that.
  void add_delivery(double size, Duration elapsed, Duration busy_time);
  // Call with each new estimate from packet trains.
  void set_train_capacity(Duration receive_time, double capacity);

  // From 0 for a steady capacity to 1 for a varying one.
  double get_variability() const;
  // The capacity on which the mean size of frames can rely.
  double get_sustainable_rate() const;
  // A low quantile of the capacity until the next feedback, for the limit on bytes in flight.
  double get_low_rate() const;
  // Returns the part of a train's wait that counts as jitter, and not as busy time.
  Duration get_excused_wait(Duration jitter, double send_rate) const;

 private:
  // How much a rate changes from one sample to the next.
  struct Variation {
    void add_sample(double rate, double weight);

    double last_rate = 0;
    double mean_change = 0;  // Of the logarithm.
  };

  double get_service_rate() const;
  double blend_with_train_capacity(double rate) const;

  double delivered_size_ = 0;  // These two are decaying sums.
  double busy_seconds_ = 0;
  double train_capacity_ = 0;
  std::optional<Duration> start_time_;
  Duration sample_time_{};
  int sample_count_ = 0;
  Variation train_variation_;
  Variation service_variation_;
};

}  // namespace voxcast
