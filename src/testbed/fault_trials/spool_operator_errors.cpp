// Operator errors with a satellite's spool. What a node owes afterwards follows from the records that are left on the
// disk, which this file reads without the spool's own recovery.
#include "node/satellite/file_source.hpp"
#include "satellite/spool/pack_store.hpp"
#include "testbed/fault_trials/file_tree.hpp"
#include "testbed/fault_trials/operator_error.hpp"

namespace crossflow {
namespace {

constexpr char kUnmountedVolume[] = "unmounted";
constexpr char kIndexPath[] = "/index";

struct SpoolEvidence {
  std::map<FileKey, std::set<std::pair<std::uint64_t, std::uint32_t>>> intact_copies;  ///< As pack and offset.
  std::set<FileKey> open_keys;  ///< A description or the index shows that the transfer is not final.
  FileTree undescribed_files;   ///< Accepted content that no record names.
};

std::string get_content_path(std::uint64_t number, std::string_view suffix = {}) {
  return get_spool_content_directory("") + "/" + format_spool_name(number, suffix);
}

SpoolEvidence collect_evidence(const FileTree& spool) {
  SpoolEvidence evidence;
  std::set<std::uint64_t> described_numbers;
  if (const auto index = spool.find(kIndexPath); index != spool.end()) {
    scan_index(*index->second, [&](const StoredRecord& stored) {
      described_numbers.insert(stored.record.handle.content_file);
      evidence.open_keys.erase(stored.record.key);
      if (!is_final(stored.record.status.state)) evidence.open_keys.insert(stored.record.key);
    });
  }
  for (const auto& [path, contents] : spool) {
    const std::string name = path.substr(path.rfind('/') + 1);
    if (parse_spool_name(name)) evidence.undescribed_files.emplace(path, contents);
    const std::optional<PackVersion> version = parse_pack_version(name);
    const std::optional<std::uint64_t> pack = version ? version->pack : parse_spool_name(name, kPackSuffix);
    if (!pack) continue;
    Bytes bytes = *contents;
    for (const ScannedEntry& entry : scan_pack(bytes, *pack).entries) {
      const SpoolRecord& record = entry.stored.record;
      described_numbers.insert(record.handle.content_file);
      evidence.open_keys.insert(record.key);
      const bool has_file =
          spool.contains(get_content_path(*pack)) || spool.contains(get_content_path(*pack, kPartialSuffix));
      if (record.handle.content_file != 0 ? has_file : entry.has_intact_content(bytes))
        evidence.intact_copies[record.key].emplace(*pack, record.handle.entry_offset);
    }
  }
  for (const std::uint64_t number : described_numbers) evidence.undescribed_files.erase(get_content_path(number));
  return evidence;
}

class SpoolOperatorError final : public OperatorError {
 public:
  using OperatorError::OperatorError;
  using enum OperatorErrorKind;

  void take_backup() override {
    const bool is_foreign = setup_.kind == SpoolWrong || setup_.kind == StateWrong;
    if (!is_foreign && setup_.kind != SpoolRestored && setup_.kind != SpoolOverwritten && setup_.kind != IndexRestored)
      return;
    backup_ = read_tree(*get_host(is_foreign ? setup_.other_node : setup_.node).get_disk().mount_observer(),
                        setup_.kind == StateWrong ? kSimulatedStateDirectory : directory_);
  }

  void apply_operator_error() override {
    is_restarted_ = setup_.restarts_nodes || !(is_unmounting() || setup_.kind == SpoolPartlyDeleted);
    if (is_restarted_) host_.kill_process();
    sync_tree(*file_system_, directory_);
    if (is_unmounting()) {
      move_volume(*file_system_, directory_, kUnmountedVolume);
      write_tree(*file_system_, directory_, backup_);
      return auditor_.set_spool_directory(setup_.node, kUnmountedVolume);
    }
    const FileTree original = read_tree(*file_system_, directory_);
    if (setup_.kind == SpoolPartlyDeleted) {
      delete_files(original);
    } else if (setup_.kind == SpoolOverwritten) {
      write_tree(*file_system_, directory_, backup_);
    } else if (setup_.kind == IndexDamaged) {
      damage_index();
    } else if (setup_.kind == IndexRestored) {
      write_tree(*file_system_, directory_, {{kIndexPath, backup_.at(kIndexPath)}});
    } else {
      const std::string directory = setup_.kind == SpoolRestored ? directory_ : kSimulatedStateDirectory;
      remove_durably(*file_system_, directory);
      write_tree(*file_system_, directory, backup_);
    }
    derive_losses(original);
  }

  [[nodiscard]] bool explains_alarm(const Alarm& alarm) const override {
    return alarm.subject == Alarm::Subject::Spool && alarm.node == setup_.node;
  }

  /// The binding names the missing spool. A transfer that has lost its content is instead reported to its client.
  [[nodiscard]] bool is_detectable() const override {
    return is_unmounting() || (is_restarted_ && !undescribed_files_.empty());
  }

  void start_recovery() override {
    if (!is_unmounting()) {
      if (!is_restarted_) host_.kill_process();
      return;
    }
    check_kept(backup_);
    auditor_.set_spool_directory(setup_.node, directory_);
    if (setup_.is_permanent) {
      adopt_spool();
      if (!is_restarted_) host_.kill_process();
      derive_losses(read_tree(*file_system_, kUnmountedVolume));
    } else {
      remove_durably(*file_system_, directory_);
      move_volume(*file_system_, kUnmountedVolume, directory_);
    }
  }

  /// The deletion may have left no spool at all.
  void resolve_alarm(const Alarm& alarm) override {
    if (setup_.kind == SpoolPartlyDeleted && alarm.message.find("holds no spool") != std::string::npos) adopt_spool();
  }

  /// A process that was running still knew these files, and may have finished them.
  void finish_checks() override {
    if (is_restarted_) check_kept(undescribed_files_);
  }

 private:
  [[nodiscard]] bool is_unmounting() const { return setup_.kind == SpoolEmpty || setup_.kind == SpoolWrong; }

  /// As `crossflow spool adopt`.
  void adopt_spool() { remove_durably(*file_system_, get_spool_binding_path(kSimulatedStateDirectory)); }

  void delete_files(const FileTree& spool) {
    const auto probability = random_.draw_element<double>({0.15, 0.4, 0.6});
    for (const auto& [path, contents] : spool) {
      if (random_.draw_event(contents ? probability : 0.05)) remove_durably(*file_system_, directory_ + path);
    }
  }

  void damage_index() {
    Bytes index = read_whole_file(*file_system_, directory_ + kIndexPath).value();
    const std::uint64_t used_bytes = scan_index(index, [](const StoredRecord&) {});
    if (used_bytes == 0) return;
    for (std::uint32_t count = random_.draw_log_integer(1, 30); count > 0; --count) {
      const std::uint64_t offset = random_.draw_below(used_bytes);
      index[offset] ^= 1U << random_.draw_below(8);
    }
    if (random_.draw_event(0.3)) index.resize(random_.draw_below(used_bytes));
    write_tree(*file_system_, directory_, {{kIndexPath, index}});
  }

  /// A file that still has its description and its bytes must be delivered. One that only has a record must be
  /// reported.
  void derive_losses(const FileTree& original) {
    const FileTree remains = read_tree(*file_system_, directory_);
    SpoolEvidence before = collect_evidence(original);
    SpoolEvidence after = collect_evidence(remains);
    if (!remains.contains(kIndexPath) || remains.at(kIndexPath) != original.at(kIndexPath))
      auditor_.allow_history_loss(setup_.node);
    for (RowIndex row = 0; row < context_.scenario.transfers.size(); ++row) {
      if (context_.scenario.transfers[row].node != setup_.node) continue;
      const FileKey key = context_.scenario.get_file_key(row);
      const auto& copies = after.intact_copies[key];
      const bool is_open = after.open_keys.contains(key);
      if ((is_open && copies.empty()) || !std::ranges::includes(copies, before.intact_copies[key]))
        auditor_.allow_failure(row);
      if (!is_open && before.open_keys.contains(key)) auditor_.allow_silent_loss(row, context_.simulation.get_time_s());
    }
    undescribed_files_ = std::move(after.undescribed_files);
  }

  void check_kept(const FileTree& files) const {
    if (const auto path = find_changed_path(*file_system_, directory_, files))
      context_.report_violation(Promise::NoLoss, fmt::format("{} has deleted or changed {} without proof",
                                                             context_.scenario.nodes[setup_.node].name, *path));
  }

  SimulatedHost& host_ = get_host(setup_.node);
  SourceAuditor& auditor_ = context_.simulation.get_source_auditor();
  const std::unique_ptr<FileSystem> file_system_ = host_.get_disk().mount_observer();
  const std::string directory_ = get_spool_directory(kSimulatedStateDirectory);
  FileTree backup_;
  FileTree undescribed_files_;
  bool is_restarted_ = false;
};

}  // namespace

std::unique_ptr<OperatorError> make_spool_operator_error(const OperatorErrorSetup& setup,
                                                         const OperatorErrorContext& context) {
  return std::make_unique<SpoolOperatorError>(setup, context);
}

}  // namespace crossflow
