// Checks released files against their signed receipts, and copies them for `releases fetch`.
#pragma once

#include "base/crypto/credentials.hpp"
#include "base/crypto/revocation_list.hpp"
#include "base/file_system/file_system.hpp"
#include "ground/queries/release_options.hpp"
#include "ground/store/ledger_record.hpp"

namespace crossflow {

class ReleaseVerifier {
 public:
  static constexpr std::string_view kGoneMessage = "the file is gone; if it was taken or pruned, add --skip-removed";

  /// `options` must outlive the result.
  static Result<ReleaseVerifier> open(const ReleaseOptions& options);

  /// Thread-safe. Returns the name of the ground node that signed `record`. Never fails with NotFound.
  [[nodiscard]] Result<std::string> verify_release(const LedgerRecord& record, File& file) const;
  /// Runs `releases verify --manifest`.
  Result<> verify_manifest_file();

  void print_result(const FileKey& key, const Result<std::string>& signer);
  [[nodiscard]] bool is_empty() const { return release_count_ == 0; }
  /// Fails if a printed result has failed, or if there is none.
  [[nodiscard]] Result<> get_outcome() const;

 private:
  struct Fleet {
    std::unique_ptr<SignatureVerifier> signatures;
    RevocationTimes revocations;
  };

  explicit ReleaseVerifier(const ReleaseOptions& options) : options_(options) {}
  [[nodiscard]] Result<NodeIdentity> verify_signer(const LedgerRecord& record) const;

  const ReleaseOptions& options_;
  std::vector<Fleet> fleets_;  // Several if the CA file joins those of unrelated CAs.
  std::size_t release_count_ = 0;
  std::size_t failure_count_ = 0;
  ErrorCode error_code_{};
};

}  // namespace crossflow
