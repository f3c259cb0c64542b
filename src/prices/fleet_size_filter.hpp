// Judges the fleet-wide sums by their satellite count. While the tree changes, sums omit a subtree or count it twice.
#pragma once

namespace crossflow::prices {

class FleetSizeFilter {
 public:
  struct Verdict {
    bool updates_fractions = false;
    bool updates_scales = false;
  };

  /// Records the count of the next sums at the root, and returns what they may change.
  Verdict add_count(double satellite_count);
  /// Takes the count that another root has confirmed.
  void set_confirmed_count(double satellite_count);

  [[nodiscard]] double get_confirmed_count() const { return confirmed_count_; }
  [[nodiscard]] bool is_much_larger(double satellite_count) const;

 private:
  double confirmed_count_ = 1;
  double previous_count_ = 1;
  unsigned agreeing_sum_count_ = 0;
  unsigned unconfirmed_sum_count_ = 0;
  unsigned partial_sum_count_ = 0;
};

}  // namespace crossflow::prices
