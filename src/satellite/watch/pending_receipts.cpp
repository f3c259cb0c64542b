#include "satellite/watch/pending_receipts.hpp"

#include "base/crypto/secure_random.hpp"
#include "satellite/watch/sent_files.hpp"

namespace crossflow {
namespace {

constexpr std::size_t kSessionIdBytes = 8;

}  // namespace

Result<PendingReceipts> PendingReceipts::open(const std::string& path, std::string tenant,
                                              const WatchEnvironment& environment) {
  ASSIGN_OR_RETURN(FingerprintIndex index, FingerprintIndex::open(get_posix_file_system(), path, kSessionIdBytes));
  return PendingReceipts(std::move(index), std::move(tenant), environment);
}

PendingReceipts::PendingReceipts(FingerprintIndex index, std::string tenant, const WatchEnvironment& environment)
    : index_(std::move(index)), tenant_(std::move(tenant)), environment_(environment), session_id_(kSessionIdBytes) {
  fill_secure_random(session_id_);
}

void PendingReceipts::add_file(const std::string& file_id) {
  log_index_error(index_.add_fingerprint(compute_sha256(as_byte_view(file_id)), session_id_));
}

bool PendingReceipts::detect_loss(const std::string& file_id) {
  const Digest key = compute_sha256(as_byte_view(file_id));
  const Bytes* last_session_id = index_.mark_fingerprint(key);
  if (last_session_id == nullptr) return false;
  if (const Bytes zeros(kSessionIdBytes); *last_session_id != zeros) {
    const Result<std::optional<SpoolRecord>> result = environment_.find_record({tenant_, file_id});
    if (!result) return false;
    const std::optional<SpoolRecord>& record = *result;
    if (!record && *last_session_id != session_id_) return true;
    if (record && !is_final(record->status.state)) {
      add_file(file_id);
      return false;
    }
    log_index_error(index_.add_fingerprint(key, zeros));
  }
  index_.erase_fingerprint(key);
  return false;
}

void PendingReceipts::sweep_files() { log_index_error(index_.sweep_fingerprints()); }

}  // namespace crossflow
