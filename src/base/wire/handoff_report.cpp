#include "base/wire/handoff_report.hpp"

#include <algorithm>
#include <array>
#include <bit>

namespace crossflow {
namespace {

// An entry's first byte has its kind in the upper two bits, and a rank or a run length minus 1 in the others.
constexpr unsigned kMissingRun = 0x00;
constexpr unsigned kCompleteRun = 0x40;
constexpr unsigned kRank = 0x80;
constexpr unsigned kRankAndMask = 0xc0;
constexpr unsigned kValueMask = 0x3f;

constexpr unsigned select_kind(const HandoffReport& report) {
  if (report.is_complete) return kCompleteRun;
  if (report.rank == 0) return kMissingRun;
  return report.missing_mask == 0 ? kRank : kRankAndMask;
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

  // A mask is a bitmap of its nonzero bytes, followed by those bytes.
  std::array<std::uint8_t, 2 + sizeof(report.missing_mask)> entry{
      static_cast<std::uint8_t>(is_run ? kind : kind | report.rank)};
  std::size_t entry_bytes = kind == kRankAndMask ? 2 : 1;
  for (unsigned index = 0; kind == kRankAndMask && index < sizeof(report.missing_mask); ++index) {
    const auto byte = static_cast<std::uint8_t>(report.missing_mask >> (8 * index));
    if (byte == 0) continue;
    entry[1] |= 1U << index;
    entry[entry_bytes++] = byte;
  }
  if (size_ + entry_bytes > buffer_.size()) return false;
  std::copy_n(entry.begin(), entry_bytes, &buffer_[size_]);
  last_entry_offset_ = size_;
  size_ += entry_bytes;
  return true;
}

std::optional<HandoffReport> HandoffReportReader::read_report() {
  if (bytes_.empty()) return std::nullopt;
  const unsigned kind = bytes_[0] & ~kValueMask;
  const std::uint8_t value = bytes_[0] & kValueMask;
  HandoffReport report{.is_complete = kind == kCompleteRun};
  if (kind >= kRank) report.rank = value;

  std::size_t entry_bytes = 1;
  if (kind == kRankAndMask) {
    if (bytes_.size() < 2 || std::ssize(bytes_) < 2 + std::popcount(bytes_[1])) return std::nullopt;
    for (unsigned bitmap = bytes_[entry_bytes++]; bitmap != 0; bitmap &= bitmap - 1) {
      report.missing_mask |= std::uint64_t{bytes_[entry_bytes++]} << (8 * std::countr_zero(bitmap));
    }
  }
  if (kind >= kRank || run_index_++ == value) {
    run_index_ = 0;
    bytes_ = bytes_.subspan(entry_bytes);
  }
  return report;
}

}  // namespace crossflow
