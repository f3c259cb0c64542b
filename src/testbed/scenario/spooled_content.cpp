#include "testbed/scenario/spooled_content.hpp"

#include "testbed/scenario/generated_content.hpp"

namespace crossflow {

Result<> verify_spooled_content(const Scenario& scenario, RowIndex row, Spool& spool, const SpoolHandle& handle) {
  constexpr std::uint64_t kChunkBytes = 1 << 20;
  const std::uint64_t size = scenario.transfers[row].size_bytes;
  Bytes actual;
  Bytes expected;
  for (std::uint64_t offset = 0; offset < size; offset += kChunkBytes) {
    actual.resize(std::min(kChunkBytes, size - offset));
    expected.resize(actual.size());
    RETURN_IF_ERROR(spool.read_content(handle, offset, std::array{MutableByteView(actual)}));
    generate_content(get_content_seed(scenario, row), offset, expected);
    if (actual != expected) {
      return make_error(ErrorCode::Corrupt, "the spooled copy differs within {} bytes of offset {}", actual.size(),
                        offset);
    }
  }
  return {};
}

}  // namespace crossflow
