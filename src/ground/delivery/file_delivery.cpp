#include "ground/delivery/file_delivery.hpp"

#include <charconv>
#include <thread>

#include "ground/delivery/product_delivery.hpp"
#include "ground/queries/release_output.hpp"

namespace crossflow {
namespace {

/// An earlier try's copy, and then one for each candidate path.
constexpr int kMaxCopyCount = 4;
/// The tag of a staged copy ends with the sequence number of its row.
constexpr std::size_t kSequenceDigitCount = 12;

/// A handle with a second line belongs to a complete copy that was refused or is to be repeated.
bool is_complete(const DeliveryCopy& copy) {
  return !copy.handle.empty() && copy.handle.find('\n') < copy.handle.size() - 1;
}

}  // namespace

Result<std::optional<std::string>> FileDelivery::deliver_file(DeliveryRow& delivery) {
  const LedgerRecord& record = delivery.release.record;
  if (delivery.state >= DeliveryState::Finished) return std::nullopt;
  if (delivery.release.outcome == FileOutcome::Unresolved)
    return make_error(ErrorCode::NotFound, "its publication is unresolved; see 'crossflow store show'");
  if (delivery.release.outcome != FileOutcome::Release) {
    RETURN_IF_ERROR(discard_copy(delivery.copy));
    RETURN_IF_ERROR(table_.set_state(delivery, DeliveryState::Abandoned, {}));
    return std::nullopt;
  }
  if (Destination* const destination = targets_.destination) {
    // A restore can lose a copy's handle and renumber its row, which hides the copy from discard_stale_copies().
    const auto handles =
        delivery.precedes_loss ? destination->list_copies(get_copy_tag(record)) : std::vector<std::string>();
    ASSIGN_OR_RETURN(bool is_copied, copy_file(delivery));
    if (is_copied && !handles.empty()) {
      // The update proves that no copy in the earlier listing belongs to a later --again.
      ASSIGN_OR_RETURN(is_copied, table_.set_state(delivery, DeliveryState::Published, delivery.copy));
      for (const std::string& handle : is_copied ? handles : std::vector<std::string>())
        RETURN_IF_ERROR(destination->discard_copy({}, handle));
    }
    if (is_copied && !delivery.copy.handle.empty() && delivery.copy.destination == destination->get_location())
      destination->remove_tombstone(delivery.copy.handle);
    destination->close_copies(get_copy_tag(record));
    if (!is_copied) return std::nullopt;
  }
  std::string location =
      delivery.state == DeliveryState::Published ? delivery.copy.get_location() : delivery.release.get_location();
  if (targets_.send_event) {
    std::string subject = record.key.file.tenant + "/" + record.key.file.file_id;
    for (std::int64_t count = 0; count < delivery.repetition_count; ++count) subject += "/again";
    RETURN_IF_ERROR(targets_.send_event("file.delivered", subject, record.release->release_time,
                                        encode_located_record(record, location)));
  }
  ASSIGN_OR_RETURN(const bool is_finished, table_.finish_delivery(delivery, location, make_arrival_statement(record)));
  return is_finished ? std::optional(std::move(location)) : std::nullopt;
}

Result<> FileDelivery::discard_copy(const DeliveryCopy& copy) const {
  Destination* const destination = targets_.destination;
  if (destination == nullptr || copy.handle.empty() || copy.destination != destination->get_location()) return {};
  return destination->discard_copy(copy.path, copy.handle);
}

Result<> FileDelivery::discard_stale_copies(const CatalogReader& reader) const {
  for (const std::string& handle : targets_.destination->list_copies("")) {
    const std::string_view digits =
        std::string_view(handle).substr(std::min(kCopyTagSize, handle.size()), kSequenceDigitCount);
    std::int64_t sequence = 0;
    std::from_chars(digits.data(), digits.data() + digits.size(), sequence, 16);
    ASSIGN_OR_RETURN(const auto delivery, table_.find_delivery(reader, sequence));
    // Another tenant or fleet may use the same directory.
    if (delivery && delivery->state >= DeliveryState::Published &&
        handle.starts_with(get_copy_tag(delivery->release.record)))
      RETURN_IF_ERROR(targets_.destination->discard_copy({}, handle));
  }
  return {};
}

Result<> FileDelivery::stop_publications() {
  is_stopping_ = true;
  if (publication_count_ == 0) return {};
  return make_error(ErrorCode::Unavailable, "the catalog has yet to record the running publications");
}

Result<bool> FileDelivery::copy_file(DeliveryRow& delivery) {
  for (int copy_count = 0; delivery.state != DeliveryState::Published; ++copy_count) {
    if (copy_count == kMaxCopyCount)
      return make_error(ErrorCode::Conflict, "{} has refused {} copies", targets_.destination->get_location(),
                        copy_count);
    PathReservation path;
    if (delivery.state == DeliveryState::Waiting) {
      auto opened = stores_.open_release(delivery.release);
      if (!opened && opened.error().code != ErrorCode::NotFound) return tl::make_unexpected(opened.error());
      if (!opened) opened.error().message += "; if the tenant has had the file, use --abandon";
      auto selected = opened.and_then(
          [&](const auto&) { return paths_.select_path(*targets_.destination, delivery.release.record); });
      ASSIGN_OR_RETURN(const auto earlier_copy, find_earlier_copy(delivery, selected));
      if (earlier_copy) {
        RETURN_IF_ERROR(discard_copy(delivery.copy));
        return table_.set_state(delivery, DeliveryState::Published, *earlier_copy);
      }
      ASSIGN_OR_RETURN(path, std::move(selected));
      ASSIGN_OR_RETURN(const bool is_staged, stores_.read_release(delivery.release, **opened, [&](File& content) {
        return stage_copy(delivery, *path, content);
      }));
      if (!is_staged) return false;
    } else {
      path = paths_.reserve_path(delivery.copy.path);
    }
    ++publication_count_;
    Result<bool> result =
        is_stopping_ ? make_error(ErrorCode::Unavailable, "the process is stopping") : publish_copy(delivery);
    --publication_count_;
    if (result != true) return result;
  }
  return true;
}

Result<std::optional<DeliveryCopy>> FileDelivery::find_earlier_copy(const DeliveryRow& delivery,
                                                                    const Result<PathReservation>& free_path) const {
  Destination& destination = *targets_.destination;
  // A bucket can refuse a completion because it is still executing that of a killed process.
  const bool is_refused =
      destination.can_resume() && is_complete(delivery.copy) && delivery.copy.destination == destination.get_location();
  // Otherwise a file with the same name and content is another release, or the copy that --again should repeat.
  if (!(delivery.precedes_loss || is_refused) || delivery.repetition_count > 0) return std::nullopt;
  if (!free_path && free_path.error().code != ErrorCode::NotFound && free_path.error().code != ErrorCode::Conflict)
    return std::nullopt;
  for (const std::string& path : list_candidate_paths(delivery.release.record)) {
    if (free_path && path == **free_path) continue;  // The tenant may have freed it after a copy to a later path.
    if (!delivery.precedes_loss && path != delivery.copy.path) continue;
    ASSIGN_OR_RETURN(const bool has_copy, destination.has_content(path, *delivery.release.record.release));
    if (has_copy) return DeliveryCopy{destination.get_location(), path};
  }
  return std::nullopt;
}

Result<bool> FileDelivery::stage_copy(DeliveryRow& delivery, const std::string& path, File& content) {
  Destination& destination = *targets_.destination;
  const LedgerRecord& record = delivery.release.record;
  DeliveryCopy copy{destination.get_location(), path};
  const DeliveryCopy earlier_copy = delivery.copy;
  const bool is_incomplete = !earlier_copy.handle.empty() && !is_complete(earlier_copy);
  if (destination.can_resume() && is_incomplete && earlier_copy.get_location() == copy.get_location()) {
    copy = earlier_copy;
  } else {
    // The handle is recorded first, so that a later try finds what a crash leaves behind.
    if (destination.can_resume()) RETURN_IF_ERROR(discard_copy(earlier_copy));
    ASSIGN_OR_RETURN(copy.handle, destination.start_copy(path, fmt::format("{}{:0{}x}", get_copy_tag(record),
                                                                           delivery.sequence, kSequenceDigitCount)));
    const Result<bool> is_recorded = table_.set_state(delivery, DeliveryState::Waiting, copy);
    if (is_recorded != true) {
      std::ignore = discard_copy(copy);
      return is_recorded;
    }
  }
  const Result<std::string> staged_handle = destination.stage_copy(path, copy.handle, content, *record.release);
  if (!staged_handle) {
    const ErrorCode code = staged_handle.error().code;
    const bool is_resumable =
        destination.can_resume() && (code == ErrorCode::Unavailable || code == ErrorCode::Unauthenticated);
    if (!is_resumable && discard_copy(copy) && destination.can_resume())
      RETURN_IF_ERROR(table_.set_state(delivery, DeliveryState::Waiting, {}));
    return tl::make_unexpected(staged_handle.error());
  }
  // Of two processes with copies of their own, the first to finish wins, so neither can keep the other from finishing.
  const std::string started_handle = std::exchange(copy.handle, *staged_handle);
  ASSIGN_OR_RETURN(const bool has_won,
                   table_.set_state(delivery, DeliveryState::Staged, copy, !destination.can_resume()));
  if (destination.can_resume()) return has_won;
  if (!has_won) return discard_copy(copy).map([] { return false; });
  if (earlier_copy.handle.empty()) return true;
  std::ignore = discard_copy(earlier_copy);
  for (const std::string& handle : destination.list_copies(get_copy_tag(record))) {
    if (handle != started_handle) std::ignore = destination.discard_copy(path, handle);
  }
  return true;
}

Result<bool> FileDelivery::publish_copy(DeliveryRow& delivery) {
  Destination& destination = *targets_.destination;
  const DeliveryCopy copy = delivery.copy;
  const bool is_reachable = copy.destination == destination.get_location();
  ASSIGN_OR_RETURN(const CopyOutcome outcome,
                   is_reachable ? destination.publish_copy(copy.path, copy.handle) : CopyOutcome::Absent);
  if (outcome == CopyOutcome::Published) return record_publication(delivery);
  // The file at the path may come from an earlier try, or from a request whose reply was lost.
  ASSIGN_OR_RETURN(const bool is_visible,
                   is_reachable ? destination.has_content(copy.path, *delivery.release.record.release) : false);
  if (is_visible) return discard_copy(copy).and_then([&] { return record_publication(delivery); });
  // The row changes first, because a discarded copy cannot be told from a published one.
  const bool is_refused = outcome == CopyOutcome::Refused;
  Result<bool> result = table_.set_state(delivery, is_refused ? DeliveryState::Waiting : DeliveryState::Staged, copy);
  if (result != true) return result;
  if (is_refused) return discard_copy(copy).map([] { return true; });
  return make_error(ErrorCode::Conflict,
                    "cannot tell whether the tenant has had {}; copy it again with --again, or use --abandon",
                    copy.get_location());
}

Result<bool> FileDelivery::record_publication(DeliveryRow& delivery) {
  Result<bool> result = table_.set_state(delivery, DeliveryState::Published, delivery.copy);
  for (Duration waited{}; !result && waited < record_timeout_; waited += 200ms) {
    std::this_thread::sleep_for(200ms);
    result = table_.set_state(delivery, DeliveryState::Published, delivery.copy);
  }
  return result;
}

}  // namespace crossflow
