// Searches every interleaving of writers, a collector and a recovery for one file ID. A crash or pause is an actor that
// takes no further step. The catalog forks at any state: catalog 1 is the restored or promoted one, and catalog 0 keeps
// serving. Each writer has its own session, so they may be in different stores. The tenant removes a file at once.
// With two copies, the fork can also destroy one store, which the former primary's nodes may still reach.
// catalog_fault_test.cpp runs the real code, with power losses and several forks, but not exhaustively.
#include <gtest/gtest.h>

#include <algorithm>
#include <bit>
#include <unordered_set>
#include <utility>

#include "tests/support/storage_support.hpp"

namespace crossflow {
namespace {

constexpr int kMaxWriterCount = 3;
constexpr int kCollector = kMaxWriterCount;
constexpr int kRecovery = kCollector + 1;

enum BlobState : std::uint8_t { Absent, Staged, Tombstone, Removed };
enum ClaimState : std::uint8_t { NoClaim, Active, Pinned, Revoked };
enum Outcome : std::uint8_t { Undecided, Won, Void };
// clang-format off
enum Step : std::uint8_t {
  Open, CreateHeader, CheckEpoch, Claim, JournalCopy, InsertCopy, Stage, Journal, Pin, Publish, Finalize,
  JournalOutcome, RemoveBlob, Withdraw, StartEpoch, WriteEpochRecord, ListSessions, NextSession, Fence, Seal, Import,
  Decide, FinishPublication, WriteClosure, RemoveLeftovers, ApplyClosure, ImportOrphans, Finished
};
// clang-format on

enum StoreLoss : std::uint8_t { NoLoss, OwnStore, CopyStore };

/// What the stores hold of a writer's session, and of the session of its second copy.
struct Writer {
  BlobState blob;
  Outcome outcome;
  StoreLoss loss;
  std::uint8_t claim_number;
  bool has_header, has_proposal, is_sealed, has_copy, is_copy_sealed, is_copy_removed;
};
struct Catalog {
  ClaimState claims[kMaxWriterCount];
  std::uint8_t row;  ///< The index of the winning writer plus 1, or 0.
  std::uint8_t open_mask, closed_mask, copy_mask, claim_count;
  bool is_recovered;
};
struct Actor {
  Step step;
  Outcome outcome;
  std::uint8_t catalog_index, target, target_mask, remaining_mask;
  bool is_closing, has_proposal;
};
struct State {
  Writer writers[kMaxWriterCount];
  Catalog catalogs[2];
  Actor actors[kRecovery + 1];
  std::uint8_t publication_count, decided_mask;
  bool is_forked, has_new_epoch, is_upload_removed;
};
static_assert(std::has_unique_object_representations_v<State>);

class ProtocolModel {
 public:
  /// `kinds` has a letter for each writer: d for a file in a directory, whole or linked from an upload; s for an
  /// object; u for the object of an upload that such writers share; c for a cancellation. A final 2 gives each writer
  /// a second copy. `defect` names a rule to break.
  ProtocolModel(const std::string& kinds, std::string defect)
      : has_copies_(kinds.ends_with('2')), kinds_(kinds.substr(0, kinds.find('2'))), defect_(std::move(defect)) {}

  /// Returns the first violation, or an empty string.
  std::string search_states() {
    State state{.catalogs = {{.is_recovered = true}}};
    for (int index = 0; index < kMaxWriterCount; ++index) {
      state.actors[index] = {.step = index < std::ssize(kinds_) ? Open : Finished,
                             .target = static_cast<std::uint8_t>(index)};
    }
    state.actors[kCollector].step = Fence;
    state.actors[kCollector].is_closing = true;
    state.actors[kRecovery] = {.step = StartEpoch, .catalog_index = 1};
    visit_state(state);
    return violation_;
  }
  [[nodiscard]] std::size_t get_state_count() const { return visited_hashes_.size(); }

 private:
  void visit_state(const State& state) {
    const std::string_view bytes(reinterpret_cast<const char*>(&state), sizeof(state));
    if (!violation_.empty() || !visited_hashes_.insert(std::hash<std::string_view>()(bytes)).second) return;
    violation_ = find_violation(state);
    for (int index = 0; index <= kRecovery; ++index) {
      const Step step = state.actors[index].step;
      if (step == Finished || (index == kRecovery && !state.is_forked)) continue;
      const bool chooses_catalog = step == Open || (step == Fence && index == kCollector);
      const bool may_fail = step == Publish || step == FinishPublication;
      for (int choice = 0; choice <= ((chooses_catalog && state.is_forked) || may_fail); ++choice) {
        State next = state;
        Actor& actor = next.actors[index];
        if (chooses_catalog) actor.catalog_index = choice;
        actor.step = step <= Withdraw ? run_writer(next, actor, choice == 1) : run_closer(next, actor, choice == 1);
        if (actor.step == Finished) actor = {Finished};
        visit_state(next);
      }
    }
    // One store can be the own store, the copy's store or neither for each writer.
    int loss_count = 1;
    for (std::size_t index = 0; has_copies_ && index < kinds_.size(); ++index) loss_count *= 3;
    for (int losses = 0; !state.is_forked && losses < loss_count; ++losses) {
      State next = state;
      next.is_forked = true;
      for (int index = 0, digits = losses; index < kMaxWriterCount; ++index, digits /= 3)
        next.writers[index].loss = static_cast<StoreLoss>(digits % 3);
      next.catalogs[1] = state.catalogs[0];
      next.catalogs[1].is_recovered = false;
      visit_state(next);
    }
  }

  /// Returns whether a writer in `writer_mask` has a later claim than `writer`.
  static bool has_later_claim(const State& state, int writer, int writer_mask) {
    for (int other = 0; other < kMaxWriterCount; ++other) {
      if ((writer_mask >> other & 1) != 0 && state.writers[other].claim_number > state.writers[writer].claim_number)
        return true;
    }
    return false;
  }

  static void insert_row(State& state, Catalog& catalog, int writer) {
    if (catalog.row == 0) catalog.row = writer + 1;
    state.decided_mask |= 1 << (catalog.row - 1);
  }

  /// Publishes the blob, or revokes it after a failure. Returns whether it is published.
  bool settle_blob(State& state, int writer, bool has_failed) const {
    BlobState& blob = state.writers[writer].blob;
    if (blob == Staged && !has_failed) {
      blob = Tombstone;
      ++state.publication_count;
      state.decided_mask |= 1 << writer;
    }
    if (blob == Staged && defect_ != "no revocation") blob = Removed;
    return blob == Tombstone;
  }

  void remove_blob(State& state, int writer, Outcome outcome) const {
    if (kinds_[writer] == 'u' && outcome == Void && defect_ == "void removes the upload")
      state.is_upload_removed = true;
    BlobState& blob = state.writers[writer].blob;
    if (blob != Absent && (outcome == Void || kinds_[writer] == 'd')) blob = Removed;
    if (outcome == Void && defect_ == "void removes the copy") state.writers[writer].is_copy_removed = true;
  }

  Step run_writer(State& state, Actor& actor, bool has_failed) const {
    const int index = actor.target;
    Writer& writer = state.writers[index];
    Catalog& catalog = state.catalogs[actor.catalog_index];
    ClaimState& claim = catalog.claims[index];
    const bool is_open = (catalog.open_mask >> index & 1) != 0 || defect_ == "no fence";
    const bool is_sealed = writer.is_sealed && defect_ != "no seal";
    switch (actor.step) {
      case Open:
        catalog.open_mask |= catalog.is_recovered ? 1 << index : 0;
        return catalog.is_recovered && (actor.catalog_index == 0 || writer.loss == NoLoss) ? CreateHeader : Finished;
      case CreateHeader:
        writer.has_header = true;
        return CheckEpoch;
      case CheckEpoch:
        return actor.catalog_index == 1 || !state.has_new_epoch || defect_ == "no epoch check" ? Claim : Finished;
      case Claim:
        if (!is_open || catalog.row != 0 || std::ranges::count(catalog.claims, Pinned) > 0) return Finished;
        if (defect_ != "no claim revocation") std::ranges::replace(catalog.claims, Active, Revoked);
        claim = Active;
        writer.claim_number = ++catalog.claim_count;
        return has_copies_ && defect_ != "copy after the release" ? JournalCopy : Stage;
      case JournalCopy:
        if (writer.is_copy_sealed && defect_ != "no seal of the copy") return Finished;
        writer.has_copy = true;
        return InsertCopy;
      case InsertCopy:
        if (!is_open) return Finished;
        catalog.copy_mask |= 1 << index;
        return Stage;
      case Stage:
        writer.blob = Staged;
        return Journal;
      case Journal:
        if (is_sealed) remove_blob(state, index, Void);
        if (is_sealed) return Finished;
        writer.has_proposal = true;
        return kinds_[index] == 'd' ? Pin : Finalize;
      case Pin:
        if (!is_open) return Finished;
        if (claim == Active && defect_ != "no pin") claim = Pinned;
        return claim == Revoked ? Finalize : Publish;
      case Publish:
        if (!settle_blob(state, index, has_failed)) actor.outcome = Void;
        return Finalize;
      case Finalize:
        if (!is_open) return Finished;
        actor.outcome = actor.outcome == Void || claim == Revoked || catalog.row != 0 ? Void : Won;
        if (actor.outcome == Won) insert_row(state, catalog, index), claim = NoClaim;
        if (catalog.row != 0 && kinds_[catalog.row - 1] != 'u') state.is_upload_removed = true;
        if (defect_ == "early removal") remove_blob(state, index, actor.outcome);
        return JournalOutcome;
      case JournalOutcome:
        if (is_sealed) return Finished;
        writer.outcome = actor.outcome;
        return RemoveBlob;
      case RemoveBlob:
        remove_blob(state, index, actor.outcome);
        return Withdraw;
      default:
        if (is_open) claim = NoClaim;
        return Finished;
    }
  }

  /// The collector closes the first writer's session. The recovery imports all sessions, and then closes them.
  Step run_closer(State& state, Actor& actor, bool has_failed) const {
    const int index = actor.target;
    const bool is_recovery = &actor == &state.actors[kRecovery];
    Writer& writer = state.writers[index];
    Catalog& catalog = state.catalogs[actor.catalog_index];
    ClaimState& claim = catalog.claims[index];
    const Step end_step = is_recovery ? NextSession : Finished;
    const bool is_closed = (catalog.closed_mask >> index & 1) != 0;
    switch (actor.step) {
      case StartEpoch:
        actor.target_mask = catalog.open_mask;
        catalog.open_mask = 0;
        catalog.claim_count = 2 * kMaxWriterCount;
        return WriteEpochRecord;
      case WriteEpochRecord:
        state.has_new_epoch = true;
        return ListSessions;
      case ListSessions:
        for (int other = 0; other < kMaxWriterCount; ++other) {
          if (state.writers[other].has_header || catalog.claims[other] != NoClaim) actor.target_mask |= 1 << other;
        }
        actor.remaining_mask = actor.target_mask;
        actor.is_closing = defect_ == "no import phase";
        return NextSession;
      case NextSession:
        if (actor.remaining_mask == 0 && !std::exchange(actor.is_closing, true))
          actor.remaining_mask = actor.target_mask;
        if (actor.remaining_mask == 0) return ImportOrphans;
        actor.target = std::countr_zero(actor.remaining_mask);
        actor.remaining_mask &= actor.remaining_mask - 1;
        return Fence;
      case Fence:
        if (!is_recovery && (!catalog.is_recovered || (catalog.open_mask & 1) == 0)) return Finished;
        catalog.open_mask &= ~(1 << index);
        actor.outcome = Undecided;
        actor.has_proposal = false;
        if (is_recovery && writer.loss != CopyStore) {
          writer.is_copy_sealed = has_copies_;
          if (writer.has_copy) catalog.copy_mask |= 1 << index;
        }
        if (writer.loss == OwnStore && actor.catalog_index == 1) return claim = NoClaim, end_step;
        return is_closed ? end_step : Seal;
      case Seal:
        writer.is_sealed = true;
        actor.has_proposal = writer.has_proposal;
        actor.outcome = writer.outcome;
        return Import;
      case Import:
        if (is_closed) return end_step;
        if (actor.outcome == Won) insert_row(state, catalog, index);
        if (actor.has_proposal && actor.outcome == Undecided && claim == NoClaim && catalog.row != index + 1)
          claim = Active;
        if (!actor.is_closing) return NextSession;
        return actor.has_proposal && actor.outcome == Undecided ? Decide : WriteClosure;
      case Decide: {
        if (is_closed) return end_step;
        bool is_highest = catalog.row == 0 || state.writers[catalog.row - 1].claim_number < writer.claim_number;
        for (int other = 0; other < kMaxWriterCount && defect_ != "no claim order"; ++other)
          is_highest &= catalog.claims[other] == NoClaim || state.writers[other].claim_number <= writer.claim_number;
        if (defect_ != "ignored later copy") is_highest &= !has_later_claim(state, index, catalog.copy_mask);
        if (claim == Active && is_highest) claim = Pinned;
        actor.outcome = catalog.row == index + 1 || claim == Pinned ? Won : Void;
        if (actor.outcome == Void && defect_ == "void without revocation") return WriteClosure;
        return kinds_[index] == 'd' && catalog.row != index + 1 ? FinishPublication : WriteClosure;
      }
      case FinishPublication:
        actor.outcome = settle_blob(state, index, has_failed || actor.outcome == Void) ? Won : Void;
        return WriteClosure;
      case WriteClosure:
        if (actor.outcome == Undecided) actor.outcome = Void;
        if (writer.outcome == Undecided || defect_ == "no exclusive closure") writer.outcome = actor.outcome;
        actor.outcome = writer.outcome;  // The first closure counts.
        return RemoveLeftovers;
      case ImportOrphans:
        for (int other = 0; other < kMaxWriterCount && defect_ != "no import of orphans"; ++other) {
          const bool is_latest = !has_later_claim(state, other, catalog.copy_mask) || defect_ == "no order of orphans";
          if ((catalog.copy_mask >> other & 1) != 0 && state.writers[other].loss == OwnStore && is_latest)
            insert_row(state, catalog, other);
        }
        catalog.is_recovered = true;
        return Finished;
      case RemoveLeftovers:
        remove_blob(state, index, actor.outcome);
        return ApplyClosure;
      default:
        if (is_closed) return end_step;
        if (actor.outcome == Won) insert_row(state, catalog, index);
        claim = NoClaim;
        catalog.closed_mask |= 1 << index;
        return end_step;
    }
  }

  /// A file ID counts as decided once it has a row in either catalog, which allows a receipt, or is published.
  [[nodiscard]] std::string find_violation(const State& state) const {
    if (state.publication_count > 1 || std::popcount(state.decided_mask) > 1) return "two outcomes";
    if (state.decided_mask == 0) return "";
    const int index = std::countr_zero(state.decided_mask);
    const char kind = kinds_[index];
    const Writer& writer = state.writers[index];
    if (has_copies_ && (!writer.has_copy || writer.is_copy_removed)) return "an outcome without its copy";
    if (writer.loss != OwnStore) {
      if (kind == 'd' && state.publication_count == 0) return "a row without a publication";
      if (kind == 'u' ? state.is_upload_removed : kind == 's' && writer.blob != Staged)
        return "a release without its content";
    }
    int copy_mask = 0;  // Of the records that a later rebuild could find.
    for (int other = 0; other < kMaxWriterCount; ++other)
      copy_mask |= state.writers[other].has_copy && state.writers[other].loss != CopyStore ? 1 << other : 0;
    if (has_later_claim(state, index, copy_mask)) return "a later loss of the store would change the outcome";
    const bool is_from_former_primary = state.writers[index].claim_number <= kMaxWriterCount;
    if (state.catalogs[1].is_recovered && is_from_former_primary && state.catalogs[1].row == 0)
      return "the recovered catalog lacks an outcome";
    return "";
  }

  const bool has_copies_;
  const std::string kinds_;
  const std::string defect_;
  std::unordered_set<std::size_t> visited_hashes_;  // 64 bits each, so a collision can hide a state.
  std::string violation_;
};

void expect_no_violation(std::initializer_list<const char*> combinations) {
  for (const char* kinds : combinations) {
    ProtocolModel model(kinds, "");
    EXPECT_EQ(model.search_states(), "") << kinds;
    std::printf("%s: %zu states\n", kinds, model.get_state_count());
  }
}

TEST(ProtocolModelTest, WritersBreakNoInvariant) {
  expect_no_violation({"dd", "ds", "sd", "ss", "dc", "cd", "sc", "cs", "uu", "us", "su", "ss2"});
  // These have 4 to 26 million states each, and take minutes.
  if (get_seed_count(1) > 1) expect_no_violation({"dsc", "sdd", "uuc", "dd2", "ds2", "dc2", "cs2"});
}

TEST(ProtocolModelTest, DetectsEachPlantedDefect) {
  const std::pair<const char*, const char*> defects[] = {{"no fence", "ss"},
                                                         {"no seal", "ss"},
                                                         {"no epoch check", "ss"},
                                                         {"no claim revocation", "ss"},
                                                         {"no claim order", "ss"},
                                                         {"no import phase", "ss"},
                                                         {"no pin", "dd"},
                                                         {"no revocation", "dd"},
                                                         {"early removal", "dd"},
                                                         {"void without revocation", "dd"},
                                                         {"no exclusive closure", "ss"},
                                                         {"void removes the upload", "uu"},
                                                         {"copy after the release", "ss2"},
                                                         {"no seal of the copy", "ss2"},
                                                         {"void removes the copy", "dd2"},
                                                         {"ignored later copy", "dd2"},
                                                         {"no import of orphans", "ss2"},
                                                         {"no order of orphans", "ss2"}};
  for (const auto& [defect, kinds] : defects) EXPECT_NE(ProtocolModel(kinds, defect).search_states(), "") << defect;
}

}  // namespace
}  // namespace crossflow
