#include "node/common/contact_schedule.hpp"

#include <algorithm>

namespace crossflow {
namespace {

std::pair<PortIndex, WallTime> get_sort_key(const PlannedContact& contact) { return {contact.port, contact.end}; }

}  // namespace

ContactSchedule::ContactSchedule(std::vector<PlannedContact> contacts) : contacts_(std::move(contacts)) {
  std::ranges::stable_sort(contacts_, {}, get_sort_key);
}

const PlannedContact* ContactSchedule::find_contact(PortIndex port, WallTime time) const {
  const auto contact = std::ranges::upper_bound(contacts_, std::pair(port, time), {}, get_sort_key);
  return contact != contacts_.end() && contact->port == port ? &*contact : nullptr;
}

bool ContactSchedule::is_continued(const PlannedContact& contact) const {
  const PlannedContact* next = find_contact(contact.port, contact.end);
  return next != nullptr && next->start == contact.end && next->peer_name == contact.peer_name;
}

}  // namespace crossflow
