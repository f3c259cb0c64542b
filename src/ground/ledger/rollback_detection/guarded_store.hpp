// A delivery store that returns a ledger record only while it is the fleet's store and has lost nothing that the fleet
// remembers (docs/durability.md). It opens on demand, and opens again after a fault.
#pragma once

#include <functional>
#include <mutex>

#include "base/core/random.hpp"
#include "base/naming/known_stores.hpp"
#include "ground/ledger/rollback_detection/store_session.hpp"

namespace crossflow {

class Credentials;

/// One entry of store.locations. The functions block, and run on worker threads.
struct StoreLocation {
  std::string name;
  std::function<Result<std::unique_ptr<StoreBackend>>(const DeliveryStoreSettings&)> open_backend;
  /// Optional. Runs before an empty store is created, by an adoption or for a fleet that has none.
  std::function<Result<>(bool is_adoption)> authorize_creation;
  bool is_remote = false;
};

/// `file_system` must outlive the result.
StoreLocation make_directory_location(FileSystem& file_system, const std::string& directory);

struct StoreCondition {
  std::optional<StoreIdentity> identity;  ///< Set while the store is open.
  /// Conflict means that the store is wrong or incomplete, and needs a repair or an adoption.
  std::optional<Error> fault;
};

/// While the store has a fault, calls fail with Unavailable.
class GuardedStore final : public DeliveryStore {
 public:
  /// Performs no I/O. Without `credentials`, which must outlive the store, it neither writes nor checks an owner
  /// record. `all_locations` are the entries of store.locations, if there are several.
  GuardedStore(StoreLocation location, StorePosition position, const DeliveryStoreSettings& settings, NodeId node,
               const Credentials* credentials = nullptr, std::vector<StoreLocation> all_locations = {});

  // These do not block.

  /// With `is_urgent`, the next call compares the store with `known` first; otherwise check_store() does.
  void set_known_stores(const KnownStores& known, bool is_urgent, WallTime now);
  /// Call it once a neighbor has reported the stores that it knows, and set_known_stores() has passed them.
  void record_link() { has_had_link_ = true; }
  /// Returns the identity and this node's head, once the store has passed the last urgent comparison.
  [[nodiscard]] KnownStores get_announcement();
  [[nodiscard]] StoreCondition get_condition();
  /// Increases whenever one of the two results above may have changed.
  [[nodiscard]] std::uint64_t get_version() const { return version_; }
  [[nodiscard]] std::uint64_t get_closure_count(std::size_t /*store_index*/) const override { return closure_count_; }
  [[nodiscard]] bool is_remote(std::size_t /*store_index*/) const override { return location_.is_remote; }
  [[nodiscard]] const std::string& get_name() const { return location_.name; }

  /// Opens the store if necessary, and audits a part of it. Call it every few seconds.
  Result<> check_store();
  /// Gives a store with a Conflict fault a new identity, which replaces the fleet's. A location without a store needs
  /// `may_create`. Returns false if the store has no fault.
  Result<bool> adopt_store(bool may_create);
  /// Lets `access` use records of its own. Succeeds only if the store has passed a check before and after it.
  Result<> access_records(const std::function<Result<>(StoreBackend&)>& access) override;

  std::vector<Result<LedgerRecord>> release_files(std::span<const WholeFile> files) override;
  Result<DeliveryStatus> write_segment(const StagedFile& file, std::uint32_t index, const Digest& hash,
                                       ContentPieces content, WallTime now) override;
  Result<DeliveryStatus> write_manifest(const StagedFile& file, ByteView manifest, WallTime now) override;
  Result<Bytes> read_manifest(const DeliveryKey& key) override;
  Result<DeliveryStatus> commit_file(const StagedFile& file, std::span<const Digest> segment_hashes,
                                     const ReleaseInfo& release, WallTime now) override;
  Result<DeliveryStatus> get_status(const DeliveryKey& key, WallTime now) override;
  Result<LedgerRecord> cancel_file(const DeliveryKey& key) override;
  Result<> discard_upload(const DeliveryKey& upload_key) override;
  Result<std::size_t> collect_staging(WallTime now) override;
  [[nodiscard]] std::vector<FileKey> list_unresolved_files() override;
  Result<> resolve_publication(const FileKey& key, std::optional<bool> was_published) override;
  Result<> probe_write_access(std::size_t store_index, std::uint64_t byte_count) override;
  Result<std::vector<std::string>> list_tenants() override;
  Result<std::vector<std::string>> list_file_ids(const std::string& tenant) override;
  Result<std::optional<LedgerRecord>> read_record(const FileKey& key) override;
  Result<bool> is_published(const LedgerRecord& record) override;
  /// Fails, because the file could outlive its session. Readers use open_delivery_store().
  Result<std::unique_ptr<File>> open_release(const LedgerRecord& record) override;
  [[nodiscard]] std::string get_location(const LedgerRecord& record) const override;

 private:
  using SessionPointer = std::shared_ptr<StoreSession>;

  template <typename Call>
  std::invoke_result_t<Call, StoreSession&> call_session(const Call& call);
  template <typename Call>
  Result<DeliveryStatus> call_for_status(const FileKey& key, const Call& call);
  Result<SessionPointer> acquire_session();
  Error record_failure(const SessionPointer& session, Error error);
  /// Returns the name of another location whose first history chain is absent from `known`. That may then lack the
  /// store of this location too, which may be an empty mount point.
  [[nodiscard]] std::optional<std::string> find_unknown_location(const KnownStores& known) const;
  /// Requires mutex_.
  void end_session();

  // These require open_mutex_.
  Result<SessionPointer> refresh_session();
  Result<SessionPointer> open_session(const KnownStores& known, WallTime now);
  /// Fails with Conflict if a copy of a remote store has appeared since this process refused the location, unless an
  /// operator has adopted it. A bucket cannot be renamed into place, so its restore may still be running.
  Result<> check_restore_end(StoreSession& session);
  StoreIdentity draw_identity(WallTime now);
  DeliveryStoreSettings draw_settings();

  const StoreLocation location_;
  const std::vector<StoreLocation> all_locations_;
  const StorePosition position_;
  const DeliveryStoreSettings settings_;
  const NodeId node_;
  const Credentials* const credentials_;
  std::atomic<std::uint64_t> version_ = 0;
  std::atomic<std::uint64_t> closure_count_ = 0;
  std::atomic<bool> has_had_link_ = false;
  std::atomic<bool> has_seen_records_ = false;  ///< Whether this process has found or written a history or a ledger.

  std::mutex open_mutex_;  // Held during I/O, and before mutex_.
  Random random_;
  std::string copy_id_;  ///< Of the last session of a remote store.

  std::mutex mutex_;  // Guards the members below.
  KnownStores known_;
  WallTime wall_time_;
  std::uint64_t urgent_count_ = 1;
  std::uint64_t compared_urgent_count_ = 0;
  SessionPointer session_;
  std::optional<Error> fault_;
  /// The highest known generation at the first refusal since the last session.
  std::optional<std::uint64_t> refused_generation_;
  /// Checked again before a store with this identity is used.
  std::optional<std::pair<StoreIdentity, StoreSession::Loss>> loss_;
};

}  // namespace crossflow
