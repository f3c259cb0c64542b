#include "releases/entitlements.hpp"

#include <thread>

#include "base/field_parser.hpp"
#include "base/timestamp.hpp"
#include "crypto/secure_random.hpp"
#include "storage/rollback_detection/store_check.hpp"
#include "storage/store_backends/open_store.hpp"

namespace crossflow {
namespace {

constexpr const char* kEntitlementArea = "entitlements";
constexpr std::uint32_t kSlotSeconds = 300;
constexpr Duration kWriteInterval = 10s;

struct Slot {
  std::uint64_t byte_count = 0;
  // The Unix times of the first and the last sample.
  std::uint32_t first_s = 0;
  std::uint32_t last_s = 0;

  auto operator<=>(const Slot&) const = default;
};
/// By tenant and slot number.
using DaySlots = std::map<std::pair<std::string, std::uint32_t>, Slot>;

std::string format_date(WallTime time) { return format_timestamp(time).substr(0, std::size("YYYY-MM-DD") - 1); }

/// Each line is "FIRST_S LAST_S BYTE_COUNT TENANT".
Result<> visit_slots(StoreBackend& records, const std::string& date,
                     const std::function<void(const std::string& tenant, const Slot&)>& visit) {
  ASSIGN_OR_RETURN(const auto text, records.read_record(fmt::format("{}/{}", kEntitlementArea, date)));
  for (std::string_view lines = text ? *text : std::string_view(); !lines.empty();) {
    std::string_view line = take_field(lines, '\n');
    Slot slot;
    if (!take_number(line, ' ', slot.first_s) || !take_number(line, ' ', slot.last_s) ||
        !take_number(line, ' ', slot.byte_count) || slot.first_s > slot.last_s)
      return make_error(ErrorCode::Corrupt, "the store's record {}/{} is damaged", kEntitlementArea, date);
    visit(std::string(line), slot);
  }
  return {};
}

}  // namespace

Result<TenantBytes> read_entitlements(StoreBackend& records, WallTime start_time, WallTime end_time) {
  ASSIGN_OR_RETURN(const auto dates, records.list_entries(kEntitlementArea));
  TenantBytes bytes;
  const auto add_slot = [&](const std::string& tenant, const Slot& slot) {
    const WallTime slot_start(slot.first_s * 1s);
    const WallTime slot_end(slot.last_s * 1s + 1s);
    if (const Duration overlap = std::min(slot_end, end_time) - std::max(slot_start, start_time); overlap > 0s)
      bytes[tenant] += static_cast<double>(slot.byte_count) * to_seconds(overlap) / to_seconds(slot_end - slot_start);
  };
  for (const std::string& date : dates) {
    if (date >= format_date(start_time) && date <= format_date(end_time))
      RETURN_IF_ERROR(visit_slots(records, date, add_slot));
  }
  return bytes;
}

struct EntitlementRecorder::State {
  Result<> write_slots(const std::string& date, const DaySlots& new_slots) {
    if (!check) {
      ASSIGN_OR_RETURN(reader, open_store_backend(location, {.is_read_only = true}));
      ASSIGN_OR_RETURN(check, StoreCheck::open(*reader));
    }
    RETURN_IF_ERROR(check->check_store());
    if (!writer) {
      ASSIGN_OR_RETURN(writer, open_store_backend(location, {.seed = draw_secure_seed()}));
    }
    DaySlots slots;
    RETURN_IF_ERROR(visit_slots(*writer, date, [&](const std::string& tenant, const Slot& stored_slot) {
      Slot& slot = slots[{tenant, stored_slot.first_s / kSlotSeconds}];
      slot = std::max(slot, stored_slot);
    }));
    for (auto [key, slot] : new_slots) {
      // A sum that ended before this process's first sample, as before a restart, covers other bytes.
      if (slots.contains(key) && slots[key].last_s < slot.first_s)
        earlier_slots[key] = std::max(earlier_slots[key], slots[key]);
      if (const auto earlier = earlier_slots.find(key); earlier != earlier_slots.end())
        slot = {earlier->second.byte_count + slot.byte_count, earlier->second.first_s, slot.last_s};
      slots[key] = std::max(slots[key], slot);
    }
    std::string text;
    for (const auto& [key, slot] : slots)
      text += fmt::format("{} {} {} {}\n", slot.first_s, slot.last_s, slot.byte_count, key.first);
    return writer->replace_record(fmt::format("{}/{}", kEntitlementArea, date), text);
  }

  /// A slot stays in `days` until it has ended and is written.
  void write_days(std::uint32_t current_number) {
    std::unique_lock lock(mutex);
    for (const auto& [date, slots] : std::map(days)) {
      lock.unlock();
      const Result<> result = write_slots(date, slots);
      lock.lock();
      for (const auto& [key, slot] : slots) {
        if (!result || key.second == current_number) continue;
        days[date].erase(key);
        earlier_slots.erase(key);
      }
      if (days[date].empty()) days.erase(date);
    }
    is_writing = false;
  }

  const std::string location;
  // Only the writing thread uses these.
  std::unique_ptr<StoreBackend> reader;
  std::unique_ptr<StoreCheck> check;
  std::unique_ptr<StoreBackend> writer;
  DaySlots earlier_slots;

  std::mutex mutex;
  std::map<std::string, DaySlots> days;  // By date.
  bool is_writing = false;
};

EntitlementRecorder::EntitlementRecorder(const std::string& store_location) : state_(new State{store_location}) {}

void EntitlementRecorder::add_sample(const TenantBytes& bytes, WallTime wall_time, TimePoint now) {
  const auto time_s = static_cast<std::uint32_t>(wall_time.time_since_epoch() / 1s);
  const std::lock_guard lock(state_->mutex);
  for (const auto& [tenant, byte_count] : bytes) {
    Slot& slot = state_->days[format_date(wall_time)]
                     .try_emplace({tenant, time_s / kSlotSeconds}, Slot{0, time_s, time_s})
                     .first->second;
    slot = {slot.byte_count + static_cast<std::uint64_t>(byte_count), std::min(slot.first_s, time_s),
            std::max(slot.last_s, time_s)};
  }
  if (now < write_time_ || state_->days.empty() || std::exchange(state_->is_writing, true)) return;
  write_time_ = now + kWriteInterval;
  std::thread(&State::write_days, state_, time_s / kSlotSeconds).detach();
}

}  // namespace crossflow
