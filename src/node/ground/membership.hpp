// When a ground node that joins or leaves a running fleet owns addresses (journal/backhaul.md).
#pragma once

#include "base/core/time.hpp"

namespace crossflow {

/// A change of the owners would split each stream whose address moves. So the sources first steer their new streams
/// away from the node's addresses, and the owners change once the older streams have ended or name their node.
class Membership {
 public:
  struct Input {
    bool has_peers = false;
    bool has_established_peer = false;
    bool has_successor = false;
    bool is_busy = false;  ///< The node has received data since the last call, or has not stored all that it decoded.
  };

  /// Only a node that others find by themselves can join unexpectedly.
  Membership(bool is_dialed, TimePoint now);

  void update_phase(const Input& input, TimePoint now);
  void start_leaving(TimePoint now);

  [[nodiscard]] bool owns_addresses() const { return phase_ == Phase::Member || phase_ == Phase::Draining; }
  [[nodiscard]] bool is_leaving() const { return phase_ >= Phase::Draining; }
  [[nodiscard]] bool has_left() const { return phase_ == Phase::Left; }
  [[nodiscard]] bool is_established(TimePoint now) const;

 private:
  enum class Phase : std::uint8_t { Searching, Joining, Member, Draining, Resigning, Left };

  void set_phase(Phase phase, TimePoint now);

  Phase phase_;
  TimePoint start_time_;
  TimePoint phase_time_;
  TimePoint busy_time_;
};

}  // namespace crossflow
