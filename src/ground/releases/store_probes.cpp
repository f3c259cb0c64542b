#include "ground/releases/store_probes.hpp"

#include "ground/ledger/store_backends/open_store.hpp"
#include "ground/store/store_identity.hpp"

namespace crossflow {
namespace {

constexpr Duration kProbeTimeout = 5s;

}  // namespace

Result<> StoreProbes::probe_store(std::size_t store_index) {
  Probe& probe = probes_[store_index];
  if (!probe.backend) {
    ASSIGN_OR_RETURN(probe.backend, open_store_backend(locations_[store_index], {.is_read_only = true}));
  }
  if (probe.backend->has_free_reads()) return {};  // A hung volume also blocks the delivery's other calls.
  if (!probe.result.valid()) {
    probe.result = std::async(std::launch::async, [&probe] { return has_store_format(*probe.backend); });
    probe.deadline = TimePoint::clock::now() + kProbeTimeout;
  }
  if (probe.result.wait_until(probe.deadline) == std::future_status::ready) return probe.result.get().map([](bool) {});
  return make_error(ErrorCode::Unavailable, "the store {} does not answer", locations_[store_index]);
}

}  // namespace crossflow
