// The private keys with which all ground nodes decrypt streams (journal/end-to-end-encryption.md). Each node keeps them
// on its own disk. One signed row of the catalog, the ring, lists their public halves, and any node rotates them there.
// It also passes a private key to each member that lacks it, sealed for a wrapping key that the member erases after
// use.
#pragma once

#include "base/core/random.hpp"
#include "fleet/agent/stream_key_replica.hpp"
#include "ground/database/database.hpp"
#include "node/ground/stream_key_ring.pb.h"

namespace crossflow {

/// Blocking, and not thread-safe.
class StreamKeyStore {
 public:
  /// In periods of the daily key.
  static constexpr int kReservePeriodCount = 40;
  /// A key that no other member has passed on for this long is replaced.
  static constexpr Duration kCopyTimeout = 5s;

  /// Loads the file in `directory`. The referenced objects must outlive the store. A daily key is unannounced for
  /// one `period`, announced for the next, and erased after the third.
  StreamKeyStore(std::shared_ptr<Database> database, FileSystem& file_system, std::string directory,
                 const Credentials& credentials, Duration period, std::uint64_t seed);

  /// Exchanges keys with the catalog, and rotates those that are due. Fails with Conflict if another node was faster.
  Result<> refresh_keys(TimePoint now, WallTime wall_time);
  /// Returns the content for save_file(), if it has changed since the last call, or with `has_failed_save`.
  std::optional<Bytes> take_changed_state(bool has_failed_save = false);
  /// May run during the other calls.
  [[nodiscard]] Result<> save_file(Bytes state) const;

  [[nodiscard]] const StreamPrivateKeys& get_private_keys() const { return private_keys_; }
  /// Returns nullopt unless this node has the private halves.
  [[nodiscard]] std::optional<AnnouncedKeys> find_announced_keys() const;
  /// When this node last saw the ring change.
  [[nodiscard]] TimePoint get_change_time() const { return change_time_; }

 private:
  void load_file();
  Result<> read_ring(TimePoint now);
  Result<> write_ring(key_ring::Ring ring, TimePoint now);
  void adopt_ring(key_ring::Ring ring, TimePoint now);
  void update_membership(key_ring::Ring& ring);
  /// Returns true if a holder has been revoked since the keys were made.
  bool exclude_revoked_holders(key_ring::Ring& ring) const;
  /// Returns true if it has started a new period.
  bool rotate_tier(key_ring::Tier& tier, Duration period, TimePoint& earliest_time, TimePoint now, WallTime wall_time);
  void replace_lost_keys(key_ring::Ring& ring, key_ring::Tier& tier, bool replaces_all, TimePoint now);
  void add_key(key_ring::Tier& tier, std::uint64_t period_number);
  void distribute_keys(key_ring::Ring& ring);
  void set_wrapping_key(const StreamPrivateKey& key);
  StreamPrivateKey generate_key();

  std::shared_ptr<Database> database_;
  FileSystem& file_system_;
  const std::string directory_;
  const Credentials& credentials_;
  const Duration period_;
  Random random_;

  key_ring::Ring ring_;  // The newest valid one. It replaces a row that is damaged, forged or older.
  Bytes row_;            // As last read or written.
  bool is_row_current_ = false;
  std::uint32_t retired_ca_count_ = 0;
  TimePoint change_time_;
  StreamPrivateKey wrapping_key_{};
  key_ring::Signed public_wrapping_key_;
  StreamPrivateKeys private_keys_;
  std::array<TimePoint, 2> earliest_rotation_times_{TimePoint::min(), TimePoint::min()};
  bool needs_save_ = false;
};

}  // namespace crossflow
