#include "wire/handoff_report.hpp"

#include "wire/little_endian.hpp"

namespace crossflow {
namespace {

// An entry's first byte has its kind in the upper two bits, and a rank or a run length minus 1 in the others.
constexpr unsigned kMissingRun = 0x00;
constexpr unsigned kCompleteRun = 0x40;
constexpr unsigned kRank = 0x80;
constexpr unsigned kRankAndMask = 0xc0;
constexpr unsigned kValueMask = 0x3f;

constexpr std::size_t get_entry_bytes(unsigned kind) { return kind == kRankAndMask ? 1 + sizeof(std::uint64_t) : 1; }

constexpr unsigned select_kind(const HandoffReport& report) {
  if (report.is_complete) return kCompleteRun;
  if (report.rank == 0) return kMissingRun;
  return report.original_mask == 0 ? kRank : kRankAndMask;
}

}  // namespace

bool HandoffReportWriter::append_report(const HandoffReport& report) {
  const unsigned kind = select_kind(report);
  const bool is_run = kind < kRank;
  if (is_run && size_ > 0) {
    std::uint8_t& last_entry = buffer_[last_entry_offset_];
    if (last_entry >= kind && last_entry < (kind | kValueMask)) {
      ++last_entry;
      return true;
    }
  }
  if (size_ + get_entry_bytes(kind) > buffer_.size()) return false;
  buffer_[size_] = static_cast<std::uint8_t>(is_run ? kind : kind | report.rank);
  if (kind == kRankAndMask) store_little_endian<std::uint64_t>(&buffer_[size_ + 1], report.original_mask);
  last_entry_offset_ = size_;
  size_ += get_entry_bytes(kind);
  return true;
}

std::optional<HandoffReport> HandoffReportReader::read_report() {
  if (bytes_.empty()) return std::nullopt;
  const unsigned kind = bytes_[0] & ~kValueMask;
  const std::uint8_t value = bytes_[0] & kValueMask;
  if (bytes_.size() < get_entry_bytes(kind)) return std::nullopt;

  HandoffReport report{.is_complete = kind == kCompleteRun};
  if (kind >= kRank) report.rank = value;
  if (kind == kRankAndMask) report.original_mask = load_little_endian<std::uint64_t>(&bytes_[1]);
  if (kind >= kRank || run_index_++ == value) {
    run_index_ = 0;
    bytes_ = bytes_.subspan(get_entry_bytes(kind));
  }
  return report;
}

}  // namespace crossflow
