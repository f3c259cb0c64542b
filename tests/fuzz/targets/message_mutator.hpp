// Applies an edit script to a sequence of valid messages, so that they stay valid enough to pass the outer checks.
#pragma once

#include "base/core/bytes.hpp"

namespace crossflow {

/// Every byte string is a script. An edit states how many messages to skip, an operation, a position and a value near a
/// power of two. The operations change bytes, decimal numbers, or Protocol Buffers fields at any depth.
class MessageMutator {
 public:
  static constexpr std::size_t kEditBytes = 6;

  /// `script` must outlive the mutator. At most `max_skip_count` unchanged messages precede an edit.
  MessageMutator(ByteView script, unsigned max_skip_count) : script_(script), max_skip_count_(max_skip_count) {}

  void mutate_message(Bytes& message);
  void mutate_text(std::string& text);

  /// Treats the fields as one message.
  void mutate_fields(std::unsigned_integral auto&... fields) {
    for (const Edit& edit : take_due_edits()) {
      std::size_t index = edit.position % sizeof...(fields);
      ((fields = index-- == 0 ? edit.value : fields), ...);
    }
  }

  [[nodiscard]] unsigned get_skipped_count() const { return skipped_count_; }

  struct Edit {
    unsigned operation = 0;
    std::size_t position = 0;
    std::uint64_t value = 0;
  };

 private:
  std::vector<Edit> take_due_edits();

  ByteView script_;
  unsigned max_skip_count_;
  unsigned skipped_count_ = 0;
};

}  // namespace crossflow
