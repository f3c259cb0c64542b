// Limits the links that cross a bottleneck which other traffic shares, or which drops packets without spreading them.
#pragma once

#include <array>
#include <optional>

#include "mesh/link/loss_sample.hpp"
#include "mesh/link/pacer.hpp"

namespace crossflow {

/// The highest loss of a working laser link.
inline constexpr double kMaxLaserLoss = 0.1;

/// Keeps an upper bound on the channel's own loss. Loss that significantly exceeds the bound is overflow, and reduces a
/// window that then grows like CUBIC's. If lowering the rate does not end the loss, the bound was wrong: it is raised
/// (journal/congestion-control.md). There is no window until the first overflow.
class CongestionController {
 public:
  /// What one feedback of one link newly reports.
  struct Report {
    LossSample sample;
    TimePoint previous_send_time;  ///< No packet of `sample` was sent earlier.
    Duration base_round_time{};    ///< The minimum round trip plus the feedback interval; positive.
    Duration queueing_delay{};     ///< The latest round trip minus the minimum.
    bool has_standing_queue = false;
    OptionalTime long_queue_start;  ///< On a path that TCP may share.
    Rate link_rate;                 ///< Without this controller.
    Duration excess_delay{};        ///< DelayEstimator's value, which omits the terminal's queue and the return path.
  };

  /// `packet_bytes` is the size of a data packet. The initial bound is provisional: unless the first losses are
  /// random and occur without a queue, it falls to kMaxLaserLoss, or to 0 on a backhaul.
  CongestionController(ByteCount packet_bytes, Duration poll_interval, bool is_backhaul, TimePoint now);

  /// Makes the bound provisional again. Call after an outage, because a session can outlast its contact.
  void reset_loss_bound();
  /// Call when a link has stopped sharing this controller, because its loss caused the window.
  void remove_window();
  /// Call it instead if that is not certain. The window then grows quickly until the next overflow.
  void accelerate_growth();
  void add_report(const Report& report, TimePoint now);
  void record_send(ByteCount byte_count, TimePoint now) {
    if (window_) pacer_.record_send(byte_count, now);
  }

  /// Returns the pacer that the data of all links must obey, or null without a window.
  [[nodiscard]] const Pacer* get_pacer() const { return window_ ? &pacer_ : nullptr; }
  /// Returns the UDP payload that the bottleneck delivers for these links, without the window's oscillation.
  [[nodiscard]] std::optional<Rate> get_capacity() const;
  /// Returns the rate of the smallest window. Call it after a report.
  [[nodiscard]] Rate get_min_rate() const;
  [[nodiscard]] double get_max_channel_loss() const { return max_channel_odds_ / (1 + max_channel_odds_); }

 private:
  struct Window {
    double overflow_packets = 0;  ///< The size at which the last overflow occurred.
    double delivery_ratio = 1;    ///< The fraction of that size which arrived.
    double round_count = 0;       ///< Since then.
    double growth_speed = 1;      ///< The factor by which `round_count` advances.
    double drain_ratio = 1;       ///< The factor by which drain_shared_queue() has lowered `overflow_packets`.

    [[nodiscard]] double get_packets() const;
  };
  /// The loss since may_be_channel_loss() became true.
  struct Measurement {
    TimePoint start;
    LossSample sample;
  };
  struct DeliveryInterval {
    TimePoint start;
    ByteCount byte_count = 0;
  };

  void update_base_round_time(Duration base_round_time);
  void drain_shared_queue(double elapsed_rounds);
  Rate measure_delivery_rate(const LossSample& sample, TimePoint now);
  void end_provisional_bound(bool is_confirmed);
  [[nodiscard]] bool may_be_channel_loss(const LossSample& recent, Rate rate) const;
  bool detect_overflow(const LossSample& sample);
  void handle_overflow(const Report& report, Rate delivery_rate, TimePoint now);
  [[nodiscard]] Duration get_round_time() const { return base_round_time_ + queueing_delay_; }
  [[nodiscard]] Rate to_rate(double window_packets) const;

  ByteCount packet_bytes_;
  Pacer pacer_;
  bool is_backhaul_;
  double max_channel_odds_ = 0;
  std::optional<double> fallback_odds_;  // Set while the bound is provisional.
  std::optional<Window> window_;
  TimePoint window_start_;
  Rate initial_delivery_rate_;
  double initial_odds_ = 0;
  std::optional<Measurement> measurement_;
  LossSample channel_sample_;                           // Since the last overflow.
  LossSample excess_sample_;                            // Since the loss was last within the bound.
  std::array<DeliveryInterval, 2> delivery_intervals_;  // The previous one and the current one.
  Duration base_round_time_{};
  Duration queueing_delay_{};
  Duration excess_delay_{};
  TimePoint report_time_;
  TimePoint overflow_time_ = TimePoint::min();
};

}  // namespace crossflow
