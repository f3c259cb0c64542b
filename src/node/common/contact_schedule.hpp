// Looks up what the contact plan says about a port at a given time.
#pragma once

#include <vector>

#include "base/core/contact.hpp"

namespace crossflow {

class ContactSchedule {
 public:
  /// The contacts of one port must not overlap.
  explicit ContactSchedule(std::vector<PlannedContact> contacts);

  /// Returns the contact of `port` that is in progress at `time`, else its next one, else null. Logarithmic time.
  [[nodiscard]] const PlannedContact* find_contact(PortIndex port, WallTime time) const;
  /// True if another contact with the same peer starts when `contact` ends, so that only the rates change.
  [[nodiscard]] bool is_continued(const PlannedContact& contact) const;

 private:
  std::vector<PlannedContact> contacts_;  ///< Ordered by port, then end.
};

}  // namespace crossflow
