#include <atomic>

#include "ground/queries/release_verifier.hpp"
#include "ground/releases/release_selection.hpp"
#include "ground/store/batch_results.hpp"

namespace crossflow {

Result<> verify_releases(const ReleaseOptions& options) {
  ASSIGN_OR_RETURN(ReleaseVerifier verifier, ReleaseVerifier::open(options));
  if (options.manifest_path) return verifier.verify_manifest_file();
  ASSIGN_OR_RETURN(const auto store, open_selected_store(options));
  ASSIGN_OR_RETURN(const auto selection, ReleaseSelection::open(options));
  if (options.output_directory) RETURN_IF_ERROR(create_directories(get_posix_file_system(), *options.output_directory));
  std::atomic<std::size_t> removed_count = 0;
  std::size_t absent_count = 0;
  const auto verify_batch = [&](std::span<const FileKey> keys) {
    std::vector<std::string> signers(keys.size());
    const BatchResults results = run_in_parallel(signers.size(), [&](std::size_t index) -> Result<> {
      ASSIGN_OR_RETURN(const LedgerRecord record, read_published_record(*store, keys[index]));
      const auto file = store->open_release(record);
      if (!file && file.error().code == ErrorCode::NotFound) {
        // The store cannot tell a loss from a removal by the tenant, so only the caller can accept one.
        if (options.file_ids.empty() && !options.skips_removed && !options.output_directory)
          return make_error(ErrorCode::Corrupt, "{}", ReleaseVerifier::kGoneMessage);
        ++removed_count;
      }
      RETURN_IF_ERROR(file);
      ASSIGN_OR_RETURN(signers[index], verifier.verify_release(record, **file));
      return {};
    });
    for (std::size_t index = 0; index < signers.size(); ++index) {
      // The ledger also lists cancelled files, and files that the tenant has removed.
      if (options.file_ids.empty() && !results[index]) {
        const ErrorCode code = results[index].error().code;
        if (code == ErrorCode::NotFound) ++absent_count;
        if (code == ErrorCode::Conflict || code == ErrorCode::NotFound) continue;
      }
      verifier.print_result(keys[index], results[index].map([&] { return signers[index]; }));
    }
    return Result<>();
  };
  RETURN_IF_ERROR(selection.visit_keys(verify_batch));
  if (absent_count > 0) {
    fmt::print(
        stderr,
        "crossflow: note: not checked: {} releases that were taken or removed, and {} that are not published yet\n",
        removed_count.load(), absent_count - removed_count);
  }
  const bool has_only_skipped_releases = options.skips_removed && removed_count > 0 && verifier.is_empty();
  return selection.add_ledger_losses(has_only_skipped_releases ? Result<>() : verifier.get_outcome());
}

}  // namespace crossflow
