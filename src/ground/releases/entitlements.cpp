#include "ground/releases/entitlements.hpp"

#include <condition_variable>
#include <thread>

#include "base/core/field_parser.hpp"
#include "base/core/timestamp.hpp"
#include "base/crypto/secure_random.hpp"
#include "ground/ledger/rollback_detection/store_check.hpp"
#include "ground/ledger/store_backends/open_store.hpp"
#include "ground/queries/entitlement_groups.hpp"

namespace crossflow {
namespace {

constexpr const char* kEntitlementArea = "entitlements";
/// Has the records DATE.NODE.NONCE.
constexpr const char* kGroupArea = "entitlement-groups";
constexpr Duration kWriteInterval = 10s;
constexpr Duration kLastWriteTimeout = 3s;

std::string format_date(WallTime time) { return format_timestamp(time).substr(0, std::size("YYYY-MM-DD") - 1); }

Result<DaySlots> read_shared_slots(StoreBackend& records, const std::string& date) {
  ASSIGN_OR_RETURN(const auto text, records.read_record(fmt::format("{}/{}", kEntitlementArea, date)));
  DaySlots slots;
  for (std::string_view lines = text ? *text : std::string_view(); !lines.empty();) {
    std::string_view line = take_field(lines, '\n');
    EntitlementSlot slot;
    if (!slot.take_fields(line))
      return make_error(ErrorCode::Corrupt, "the store's record {}/{} is damaged", kEntitlementArea, date);
    EntitlementSlot& largest_slot = slots[{std::string(line), slot.first_s / kEntitlementSlotSeconds}];
    largest_slot = std::max(largest_slot, slot);
  }
  return slots;
}

/// `names` are the entries of kGroupArea.
Result<DaySlots> read_group_slots(StoreBackend& records, const std::string& date, std::span<const std::string> names) {
  EntitlementGroups groups;
  for (const std::string& name : names) {
    if (!name.starts_with(date + ".")) continue;
    ASSIGN_OR_RETURN(const auto text, records.read_record(fmt::format("{}/{}", kGroupArea, name)));
    if (!groups.add_record(name.substr(0, name.rfind('.')), text.value_or("")))
      return make_error(ErrorCode::Corrupt, "the store's record {}/{} is damaged", kGroupArea, name);
  }
  return groups.sum_groups();
}

}  // namespace

Result<TenantBytes> read_entitlements(StoreBackend& records, WallTime start_time, WallTime end_time) {
  ASSIGN_OR_RETURN(const auto dates, records.list_entries(kEntitlementArea));
  ASSIGN_OR_RETURN(const auto group_names, records.list_entries(kGroupArea));
  TenantBytes bytes;
  for (const std::string& date : dates) {
    if (date < format_date(start_time) || date > format_date(end_time)) continue;
    ASSIGN_OR_RETURN(DaySlots slots, read_shared_slots(records, date));
    ASSIGN_OR_RETURN(const DaySlots group_slots, read_group_slots(records, date, group_names));
    for (const auto& [key, slot] : group_slots) slots[key] = std::max(slots[key], slot);
    add_prorated_bytes(slots, {start_time, end_time}, bytes);
  }
  return bytes;
}

struct EntitlementRecorder::State {
  Result<> write_slots(const std::string& date, const DaySlots& new_slots, const StoreRecord& group_record) {
    if (!check) {
      ASSIGN_OR_RETURN(reader, open_store_backend(location, {.is_read_only = true}));
      ASSIGN_OR_RETURN(check, StoreCheck::open(*reader));
    }
    RETURN_IF_ERROR(check->check_store());
    if (!writer) {
      ASSIGN_OR_RETURN(writer, open_store_backend(location, {.seed = draw_secure_seed()}));
    }
    RETURN_IF_ERROR(writer->replace_record(group_record.key, group_record.text));
    ASSIGN_OR_RETURN(DaySlots slots, read_shared_slots(*writer, date));
    for (auto [key, slot] : new_slots) {
      // A sum that ended before this process's first sample, as before a restart, covers other bytes.
      if (slots.contains(key) && slots[key].last_s < slot.first_s)
        earlier_slots[key] = std::max(earlier_slots[key], slots[key]);
      if (const auto earlier = earlier_slots.find(key); earlier != earlier_slots.end())
        slot = {earlier->second.byte_count + slot.byte_count, earlier->second.first_s, slot.last_s};
      slots[key] = std::max(slots[key], slot);
    }
    std::string text;
    for (const auto& [key, slot] : slots) text += slot.format_line(key.first);
    return writer->replace_record(fmt::format("{}/{}", kEntitlementArea, date), text);
  }

  /// A slot stays in `days` until it has ended and is written.
  void write_days(std::uint32_t current_number) {
    std::unique_lock lock(mutex);
    for (const auto& [date, slots] : std::map(days)) {
      const auto& [nonce, groups] = day_groups[date];
      const std::string group_key = fmt::format("{}/{}.{}.{:016x}", kGroupArea, date, node_name, nonce);
      const std::string group_text = groups.encode_record();
      lock.unlock();
      const Result<> result = write_slots(date, slots, {group_key, group_text});
      lock.lock();
      for (const auto& [key, slot] : slots) {
        if (!result || key.second == current_number) continue;
        days[date].erase(key);
        earlier_slots.erase(key);
      }
      if (days[date].empty()) days.erase(date);
    }
    const std::string current_date = format_date(WallTime(1s * current_number * kEntitlementSlotSeconds));
    std::erase_if(day_groups, [&](const auto& day) { return day.first != current_date && !days.contains(day.first); });
    is_writing = false;
    write_finished.notify_all();
  }

  struct DayGroups {
    std::uint64_t nonce = draw_secure_seed();  // A clock that returns to a date starts another record.
    EntitlementGroups groups;
  };

  const std::string location;
  const std::string node_name;
  // Only the writing thread uses these.
  std::unique_ptr<StoreBackend> reader;
  std::unique_ptr<StoreCheck> check;
  std::unique_ptr<StoreBackend> writer;
  DaySlots earlier_slots;

  std::mutex mutex;
  std::map<std::string, DaySlots> days;  // By date.
  std::map<std::string, DayGroups> day_groups;
  bool is_writing = false;
  std::condition_variable write_finished;
};

EntitlementRecorder::EntitlementRecorder(const std::string& store_location, const std::string& node_name)
    : state_(new State{store_location, node_name}) {}

EntitlementRecorder::~EntitlementRecorder() {
  const auto deadline = std::chrono::steady_clock::now() + kLastWriteTimeout;
  const auto is_idle = [&] { return !state_->is_writing; };
  std::unique_lock lock(state_->mutex);
  if (!state_->write_finished.wait_until(lock, deadline, is_idle) || state_->days.empty()) return;
  state_->is_writing = true;
  std::thread(&State::write_days, state_, slot_number_).detach();
  state_->write_finished.wait_until(lock, deadline, is_idle);
}

void EntitlementRecorder::add_sample(const EntitlementSample& sample, WallTime wall_time, TimePoint now) {
  const auto time_s = static_cast<std::uint32_t>(wall_time.time_since_epoch() / 1s);
  slot_number_ = time_s / kEntitlementSlotSeconds;
  const std::lock_guard lock(state_->mutex);
  const std::string date = format_date(wall_time);
  for (const GroupEntitlements& group : sample) {
    for (const auto& [tenant, byte_count] : group.bytes) {
      state_->days[date][{tenant, slot_number_}].add_slot({static_cast<std::uint64_t>(byte_count), time_s, time_s});
    }
  }
  state_->day_groups[date].groups.add_sample(state_->node_name, sample, time_s);
  if (now < write_time_ || state_->days.empty() || std::exchange(state_->is_writing, true)) return;
  write_time_ = now + kWriteInterval;
  std::thread(&State::write_days, state_, slot_number_).detach();
}

}  // namespace crossflow
