#include "ground/delivery/path_selector.hpp"

#include "base/crypto/sha256.hpp"
#include "ground/store/products.hpp"

namespace crossflow {
namespace {

bool contains_path(std::string_view directory, std::string_view path) {
  return path.starts_with(directory) && (path.size() == directory.size() || path[directory.size()] == '/');
}

}  // namespace

std::string get_copy_tag(const LedgerRecord& record) {
  // The attempt ID separates the releases of different stores in one destination.
  const std::string text = fmt::format("{}/{}/{}", record.key.file.tenant, record.key.file.file_id, record.attempt_id);
  return to_hex(compute_sha256(as_byte_view(text))).substr(0, kCopyTagSize);
}

std::array<std::string, 3> list_candidate_paths(const LedgerRecord& record) {
  const std::string& file_id = record.key.file.file_id;
  std::string path = record.release->name;
  if (const auto product = find_product(*record.release)) path.insert(0, product->id + "/");
  return {path, fmt::format("by-id/{}/{}", file_id, path),
          fmt::format("{}.{}", file_id, to_hex(record.key.manifest_hash))};
}

PathReservation PathSelector::reserve_path(const std::string& path) {
  const std::lock_guard lock(mutex_);
  std::erase_if(reservations_, [](const auto& reservation) { return reservation.expired(); });
  for (const auto& reservation : reservations_) {
    const PathReservation other = reservation.lock();
    if (other && (contains_path(*other, path) || contains_path(path, *other))) return nullptr;
  }
  auto reservation = std::make_shared<const std::string>(path);
  reservations_.push_back(reservation);
  return reservation;
}

Result<PathReservation> PathSelector::select_path(Destination& destination, const LedgerRecord& record) {
  const auto candidates = list_candidate_paths(record);
  for (const std::string& candidate : candidates) {
    PathReservation reservation = reserve_path(candidate);
    ASSIGN_OR_RETURN(const bool is_occupied, reservation ? destination.has_path(candidate) : true);
    if (!is_occupied) return reservation;
  }
  return make_error(ErrorCode::Conflict, "{0}/{1} and {0}/{2} both exist", destination.get_location(),
                    candidates.front(), candidates.back());
}

}  // namespace crossflow
