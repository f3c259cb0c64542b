// Reads what is left of a spooled copy, for its export.
#pragma once

#include "base/file_system/damaged_file_reader.hpp"
#include "satellite/spool/spool.hpp"

namespace crossflow {

/// As DamagedFileReader. Fails with Conflict at the end if the copy was deleted meanwhile.
class ExportedContentReader final : public ContentReader {
 public:
  /// `check_continuation` precedes each read of the spool, and its error ends the export. Bad blocks can take minutes.
  ExportedContentReader(Spool& spool, const SpoolRecord& record, std::function<Result<>()> check_continuation);

  Result<std::size_t> read_bytes(MutableByteView buffer) override;
  /// Call it at the end. States how many bytes are zeros or absent, if any.
  [[nodiscard]] std::string describe_losses() const;

 private:
  Result<> check_not_deleted();

  Spool& spool_;
  const SpoolRecord& record_;
  DamagedFileReader reader_;
  std::uint64_t exported_bytes_ = 0;
};

}  // namespace crossflow
