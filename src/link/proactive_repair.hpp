// How many mixtures to send ahead of feedback (journal/coding-modes.md).
#pragma once

#include <algorithm>
#include <cmath>
#include <cstddef>
#include <optional>

namespace crossflow {

struct ProactiveRepair {
  /// 0 disables proactive mixtures. A fade counts as one event, because a few mixtures cannot cover it.
  double loss_event_rate = 0;
  bool has_spare_capacity = false;
  /// Set if the link cannot afford a second round for every handoff. Each round then covers the expected losses plus
  /// at least this many standard deviations, which may be negative.
  std::optional<double> min_margin;

  /// Returns the mixtures, at most 64, to add to a round of `packet_count` packets. They save a round trip, but each
  /// one that was not needed displaces data on a full link.
  [[nodiscard]] std::size_t get_mixture_count(std::size_t packet_count, bool is_express) const {
    if (!has_spare_capacity && !is_express && !min_margin) return 0;
    // The divisor accounts for adjacent losses and for the loss of the mixtures themselves.
    const double expected_losses =
        static_cast<double>(packet_count) * loss_event_rate / std::max(1 - 2 * loss_event_rate, 0.5);
    // An express file waits for the last of hundreds of handoffs, so about 1 in 1,000 of them may need a second round.
    const double spare_margin = is_express ? 3 * std::sqrt(expected_losses) + 1.5 : std::sqrt(expected_losses) + 0.5;
    const double margin = has_spare_capacity ? spare_margin : 0;
    const double optional_count = has_spare_capacity || is_express ? expected_losses + margin : 0;
    const double required_count = min_margin ? expected_losses + *min_margin * std::sqrt(expected_losses) + 0.5 : 0;
    return static_cast<std::size_t>(std::min(std::max(optional_count, required_count), 64.0));
  }
};

}  // namespace crossflow
