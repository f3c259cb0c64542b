// Charges the file bytes that a simulated store receives to the job that writes them.
#pragma once

#include "ground/store/content_handler.hpp"
#include "testbed/simulator/virtual_executor.hpp"

namespace crossflow {

/// The store validates the size of each file or segment once, also in a run without payload, which writes no bytes.
class ChargedContentHandler final : public ContentHandler {
 public:
  ChargedContentHandler(const ContentHandler& handler, VirtualExecutor& executor)
      : handler_(handler), executor_(executor) {}

  [[nodiscard]] bool has_payload() const override { return handler_.has_payload(); }
  [[nodiscard]] Result<> validate_size(ContentPieces content, std::uint64_t size) const override {
    executor_.charge_bytes(size);
    return handler_.validate_size(content, size);
  }
  [[nodiscard]] Result<> write_file(File& file, ContentPieces content, std::uint64_t size) const override {
    return handler_.write_file(file, content, size);
  }
  [[nodiscard]] Result<bool> verify_range(File& file, const ContentRange& range) const override {
    return handler_.verify_range(file, range);
  }

 private:
  const ContentHandler& handler_;
  VirtualExecutor& executor_;
};

}  // namespace crossflow
