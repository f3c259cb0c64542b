#include "ground/ledger/store_backends/bucket_origin.hpp"

#include "ground/ledger/release_protocol/ledger.hpp"
#include "ground/ledger/store_backends/store_origin.hpp"

namespace crossflow {
namespace {

/// Bounds the resolution of Last-Modified plus the time from a commit until prove_early_records().
constexpr Duration kEarlyRecordPeriod = 60s;
constexpr const char* kOriginTimeKey = "origin-time";

bool is_original_store(const S3Response& origin, const S3Response& original_time) {
  return origin.body.empty() && original_time.body == std::to_string(origin.modification_time_s);
}

std::string get_copy_proof_key(const Attempt& attempt) {
  return fmt::format("{}/{}/.{}.{}.copy", kLedgerArea, attempt.file.tenant, attempt.file.file_id, attempt.id);
}

std::int64_t get_release_time_s(const CommittedAttempt& attempt) {
  return std::chrono::system_clock::to_time_t(attempt.release->release_time);
}

}  // namespace

Result<std::optional<BucketOrigin::Copy>> BucketOrigin::find_copy() {
  Verdict unchecked = Verdict::Unchecked;
  verdict_.compare_exchange_strong(unchecked, Verdict::PossibleCopy);
  const auto make_empty_text = [] { return std::string(); };
  ASSIGN_OR_RETURN(const S3Response origin, fetch_or_create_record(kOriginKey, make_empty_text));
  const std::string id = std::to_string(origin.modification_time_s);
  // A backup by an earlier version has neither record.
  const auto make_time_text = [&]() -> Result<std::string> {
    ASSIGN_OR_RETURN(const S3Response format, fetch_record("format"));
    ASSIGN_OR_RETURN(const auto names, backend_.list_entries(std::string(kHistoryArea)));
    return has_chain_before_format(names, format.modification_time_s * 1000) ? kCopyText : id;
  };
  ASSIGN_OR_RETURN(const S3Response original_time, fetch_or_create_record(kOriginTimeKey, make_time_text));
  const bool is_original = is_original_store(origin, original_time);
  verdict_ = is_original ? Verdict::Original : Verdict::PossibleCopy;
  if (is_original) return std::nullopt;
  ASSIGN_OR_RETURN(const S3Response first_use, fetch_or_create_record("copies/" + id, make_empty_text));
  const std::lock_guard lock(mutex_);
  if (!last_copy_ || last_copy_->id != id) last_copy_time_ = TimePoint::clock::now();
  last_copy_ = Copy{id, first_use.modification_time_s};
  return last_copy_;
}

Result<bool> BucketOrigin::is_original_record(const CommittedAttempt& attempt) {
  ASSIGN_OR_RETURN(const auto copy, find_copy());
  if (!copy) return true;
  ASSIGN_OR_RETURN(const bool is_later, is_committed_after(attempt, copy->first_use_time_s));
  if (is_later) return true;
  ASSIGN_OR_RETURN(const auto proof, backend_.read_record(get_copy_proof_key(attempt)));
  return proof == copy->id;
}

Result<bool> BucketOrigin::is_committed_after(const CommittedAttempt& attempt, std::int64_t first_use_time_s) {
  ASSIGN_OR_RETURN(const S3Response record, fetch_record(get_ledger_record_key(attempt.file)));
  // A restore can still be running at the first use, and a ground node's clock can be fast, so both times count.
  return std::min(record.modification_time_s, get_release_time_s(attempt)) > first_use_time_s;
}

void BucketOrigin::prove_early_records(std::span<const CommittedAttempt> attempts) {
  std::unique_lock lock(mutex_);
  if (!last_copy_) return;
  const bool is_early = TimePoint::clock::now() - last_copy_time_ < kEarlyRecordPeriod;
  std::vector<StoreRecord> proofs;
  for (const CommittedAttempt& attempt : attempts) {
    if (is_early || get_release_time_s(attempt) <= last_copy_->first_use_time_s)
      proofs.push_back({get_copy_proof_key(attempt), last_copy_->id});
  }
  lock.unlock();
  if (!proofs.empty()) backend_.create_records(proofs);
}

Result<> BucketOrigin::renew_proof(const Attempt& attempt, const std::string& object_key) {
  ASSIGN_OR_RETURN(const S3Response origin, fetch_record(kOriginKey));
  ASSIGN_OR_RETURN(const S3Response original_time, fetch_record(kOriginTimeKey));
  if (is_original_store(origin, original_time)) return {};
  const std::string id = std::to_string(origin.modification_time_s);
  const Result<S3Response> first_use = fetch_record("copies/" + id);
  ASSIGN_OR_RETURN(const auto record, Ledger(backend_).read_record(attempt.file));
  if (!record || !record->release) return {};
  if (first_use && is_committed_after({attempt, &*record->release}, first_use->modification_time_s) == true) return {};
  RETURN_IF_ERROR(client_.send_request({.method = "HEAD", .key = object_key}));
  return backend_.replace_record(get_copy_proof_key(attempt), id);
}

Result<S3Response> BucketOrigin::fetch_record(const std::string& key) {
  return client_.send_request(
      {.method = "GET", .key = fmt::format("{}{}/{}", client_.get_settings().prefix, kStoreStateDirectory, key)});
}

Result<S3Response> BucketOrigin::fetch_or_create_record(const std::string& key,
                                                        const std::function<Result<std::string>()>& make_text) {
  Result<S3Response> response = fetch_record(key);
  if (response || response.error().code != ErrorCode::NotFound) return response;
  ASSIGN_OR_RETURN(std::string text, make_text());
  RETURN_IF_ERROR(ignore_error(ErrorCode::AlreadyExists, backend_.create_record(key, std::move(text))));
  return fetch_record(key);
}

}  // namespace crossflow
