// How many mixtures to send ahead of feedback (journal/coding-modes.md).
#pragma once

#include <algorithm>
#include <cmath>
#include <cstddef>
#include <optional>

namespace crossflow {

/// Returns the count, at most 64, that losses with a Poisson distribution exceed in 1 of 1,000 rounds. An express file
/// waits for the last of hundreds of handoffs, so no more of them may need a second round.
inline double bound_losses(double expected_losses) {
  double probability = std::exp(-expected_losses);
  int count = 0;
  for (double total = probability; total < 0.999 && count < 64; total += probability)
    probability *= expected_losses / ++count;
  return count;
}

struct ProactiveRepair {
  /// 0 disables proactive mixtures. A fade counts as one event, because a few mixtures cannot cover it.
  double loss_event_rate = 0;
  bool has_spare_capacity = false;
  /// Set if the link cannot afford a second round for every handoff. Each round then covers the expected losses plus
  /// at least this many standard deviations, which may be negative.
  std::optional<double> min_margin;
  /// With early release, `min_margin` gains only a few percent of the window, so a busy processor ignores it.
  bool is_margin_optional = false;
  /// A second round would end after the batch's deadline and so delay its file. Earlier ones overlap with later data.
  bool is_file_tail = false;

  /// Returns the mixtures, at most 64, to add to a round of `packet_count` packets. They save a round trip, but each
  /// one that was not needed displaces data on a full link.
  [[nodiscard]] std::size_t get_mixture_count(std::size_t packet_count, bool is_express) const {
    if (!has_spare_capacity && !is_express && !min_margin) return 0;
    // The divisor accounts for adjacent losses and for the loss of the mixtures themselves.
    const double expected_losses =
        static_cast<double>(packet_count) * loss_event_rate / std::max(1 - 2 * loss_event_rate, 0.5);
    double optional_count = is_express ? expected_losses : 0;
    if (has_spare_capacity)
      optional_count = is_express || is_file_tail ? bound_losses(expected_losses)
                                                  : expected_losses + std::sqrt(expected_losses) + 0.5;
    const double required_count = min_margin ? expected_losses + *min_margin * std::sqrt(expected_losses) + 0.5 : 0;
    return static_cast<std::size_t>(std::min(std::max(optional_count, required_count), 64.0));
  }
};

}  // namespace crossflow
