// A tenant's destination and webhook, which check what they receive.
#pragma once

#include <set>

#include "ground/destinations/destination.hpp"
#include "testbed/fault_trials/fault_trial.hpp"

namespace crossflow {

/// A file's content is its ID. The tenant takes a file once it has accepted its event.
class SimulatedTenant final : public Destination {
 public:
  /// `inject_fault` runs before and after the effect of each call. Its error is the call's result. As the real
  /// ones, a bucket resumes a copy, and a directory lists its copies.
  SimulatedTenant(TrialResult& result, bool is_bucket, std::function<Result<>()> inject_fault)
      : result_(result), is_bucket_(is_bucket), inject_fault_(std::move(inject_fault)) {}

  [[nodiscard]] std::string get_location() const override { return "bucket"; }
  Result<bool> has_path(const std::string& path) override;
  Result<bool> has_content(const std::string& path, const ReleaseInfo& release) override;
  Result<std::string> start_copy(const std::string& path, const std::string& tag) override;
  std::vector<std::string> list_copies(const std::string& tag) override;
  [[nodiscard]] bool can_resume() const override { return is_bucket_; }
  Result<std::string> stage_copy(const std::string& path, const std::string& handle, File& content,
                                 const ReleaseInfo& release) override;
  Result<CopyOutcome> publish_copy(const std::string& path, const std::string& handle) override;
  Result<> discard_copy(const std::string& path, const std::string& handle) override;
  Result<> receive_event(std::string_view type, std::string_view subject, WallTime time, std::string_view data);

  /// `product_id` may be empty.
  void expect_file(const std::string& file_id, const std::string& product_id) { products_[file_id] = product_id; }
  void record_catalog_backup() { backup_history_ = history_; }
  /// Excuses one repetition of each copy and event since the backup, and the staged copies that began since then.
  void record_catalog_restore();
  /// Returns whether a restored catalog lacks a change of the file's copies. Only such a file may need the operator.
  [[nodiscard]] bool has_lost_change(const std::string& file_id) const { return lost_change_ids_.contains(file_id); }
  /// Excuses the copy and the event of an `--again`.
  void expect_repetition(const std::string& file_id);
  /// The file's product then needs no completion event.
  void expect_abandonment(const std::string& file_id) { abandoned_products_.insert(products_.at(file_id)); }
  [[nodiscard]] bool has_event(const std::string& file_id) const {
    return event_times_.contains("file.delivered of " + file_id);
  }
  /// Reports what is missing, and what is still staged.
  void finish_checks();

 private:
  /// What the catalog can know of. A restore reverts it.
  struct History {
    std::set<std::string> handles;
    std::set<std::string> copied_ids;
    std::map<std::string, std::string> event_data;  // By type and file or product ID.
    std::map<std::string, int> change_counts;       // Publications and removals of copies, by file ID.
  };

  [[nodiscard]] bool is_occupied(const std::string& path) const;

  TrialResult& result_;
  const bool is_bucket_;
  const std::function<Result<>()> inject_fault_;
  std::map<std::string, std::string> products_;  // By file ID.
  std::size_t handle_count_ = 0;
  std::set<std::string> ended_handles_;
  std::map<std::string, std::string> staged_contents_;   // By handle.
  std::map<std::string, std::string> visible_contents_;  // By path.
  std::set<std::string> copied_ids_;
  std::map<std::string, WallTime> event_times_;  // By type and file or product ID.
  History history_;
  History backup_history_;
  std::set<std::string> lost_change_ids_;
  std::set<std::string> abandoned_products_;
};

}  // namespace crossflow
