// Rejects repeated packet numbers with a sliding bitmap, as in RFC 6479.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>

namespace crossflow {

class ReplayWindow {
 public:
  /// A packet that is this far below the highest number, or further, is rejected.
  static constexpr std::uint64_t kWindowPackets = 31 * 64;

  /// Records `number`, which must be authenticated. Returns false if it is 0, repeated or too old.
  bool accept_number(std::uint64_t number) {
    if (number > highest_number_) {
      const std::uint64_t highest_word = highest_number_ / 64;
      const std::uint64_t cleared_count = std::min(number / 64 - highest_word, kWordCount);
      for (std::uint64_t index = 1; index <= cleared_count; ++index) words_[(highest_word + index) % kWordCount] = 0;
      highest_number_ = number;
    } else if (number == 0 || highest_number_ - number >= kWindowPackets) {
      return false;
    }
    std::uint64_t& word = words_[number / 64 % kWordCount];
    const std::uint64_t bit = std::uint64_t{1} << (number % 64);
    const bool is_new = (word & bit) == 0;
    word |= bit;
    return is_new;
  }

  /// Records `first_number` plus each bit index of the odd `offset_mask`. It records none of several numbers, and
  /// returns false, unless they all exceed the highest one.
  bool accept_numbers(std::uint64_t first_number, std::uint64_t offset_mask) {
    if (offset_mask == 1) return accept_number(first_number);
    if (first_number <= highest_number_) return false;
    accept_number(first_number + std::bit_width(offset_mask) - 1);
    words_[first_number / 64 % kWordCount] |= offset_mask << (first_number % 64);
    words_[(first_number / 64 + 1) % kWordCount] |= offset_mask >> 1 >> (63 - first_number % 64);
    return true;
  }

  [[nodiscard]] std::uint64_t get_highest_number() const { return highest_number_; }

 private:
  static constexpr std::uint64_t kWordCount = kWindowPackets / 64 + 1;

  std::uint64_t highest_number_ = 0;
  std::array<std::uint64_t, kWordCount> words_{};
};

}  // namespace crossflow
