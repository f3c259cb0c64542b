#include "ground/catalog/shared_checks.hpp"

#include <utility>

#include "ground/catalog/session_closer.hpp"

namespace crossflow {

Result<> SharedChecks::read_checks() {
  const TimePoint start_time = read_clock_();
  ASSIGN_OR_RETURN(const auto rows, database_.read_rows({"SELECT node_id, session_id, nonce, entry_number, store_id,"
                                                         " check_number FROM store_checks WHERE store_id < $1",
                                                         {kMaxStoreCount}}));
  const std::lock_guard lock(mutex_);
  const TimePoint expiry_time = std::exchange(read_time_, start_time) + kStoreCheckInterval;
  for (const SqlRow& row : rows) {
    Store& store = stores_.at(row[4].get_unsigned());
    const std::uint64_t number = row[5].get_unsigned();
    // A restore can lower the number.
    if (number <= std::exchange(store.check.number, number) || number == store.own_number) continue;
    store.expiry_time = std::max(store.expiry_time, expiry_time);
    if (row[3].get_unsigned() != 0)
      store.check.latest_entry = EntryName{parse_session_name(row), row[3].get_unsigned()};
  }
  return {};
}

void SharedChecks::publish_check(std::size_t store_index, const Check& check) {
  const TimePoint pass_time = read_clock_();
  const auto [session, entry_number] = check.latest_entry.value_or(EntryName());
  const TransactionResult results = database_.run_row_write(
      {{"INSERT INTO store_checks VALUES ($1, $2 + 1, $3, $4, $5, $6) ON CONFLICT (store_id) DO UPDATE SET"
        " check_number = $2 + 1, node_id = $3, session_id = $4, nonce = $5, entry_number = $6"
        " WHERE store_checks.check_number = $2",
        {store_index, check.number, session.node, get_session_id(session), session.nonce, entry_number}}});
  const std::lock_guard lock(mutex_);
  Store& store = stores_[store_index];
  store.own_number = results && (*results)[0].changed_row_count == 1 ? check.number + 1 : 0;
  store.expiry_time = pass_time + kStoreCheckInterval;
}

auto SharedChecks::take_check(std::size_t store_index) -> Check {
  const std::lock_guard lock(mutex_);
  Store& store = stores_[store_index];
  return {std::max(store.check.number, store.own_number), std::exchange(store.check.latest_entry, std::nullopt)};
}

Duration SharedChecks::get_deferral(std::size_t store_index) const {
  const std::lock_guard lock(mutex_);
  const Store& store = stores_[store_index];
  const TimePoint now = read_clock_();
  return store.own_number >= std::max<std::uint64_t>(store.check.number, 1) ? Duration()
                                                                            : std::max(store.expiry_time, now) - now;
}

}  // namespace crossflow
