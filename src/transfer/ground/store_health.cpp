#include "transfer/ground/store_health.hpp"

#include <algorithm>

namespace crossflow {
namespace {

using enum StoreHealth;
using enum StoreEvent;

struct Transition {
  StoreHealth source;
  StoreEvent event;
  StoreHealth target;
};

// clang-format off
constexpr Transition kTransitions[] = {
    {Working,      CallFailed,          CallFailing},
    {Working,      WriteFailed,         WriteFailing},
    {Working,      ProbeFailed,         Suspected},
    {CallFailing,  CallSucceeded,       Working},
    {CallFailing,  WriteSucceeded,      Working},
    {CallFailing,  WriteFailed,         WriteFailing},
    {CallFailing,  ProbeFailed,         Suspected},
    {WriteFailing, WriteSucceeded,      Working},
    {WriteFailing, WritesEnded,         CallFailing},
    {WriteFailing, ProbeFailed,         Suspected},
    {Suspected,    ProbeSucceeded,      Working},
    {Suspected,    OtherProbeSucceeded, Confirming},
    {Confirming,   ProbeSucceeded,      Working},
    {Confirming,   ProbeFailed,         Failed},
    {Failed,       ProbeSucceeded,      Working},
};
// clang-format on

/// Deferring files costs retransmissions, so it needs both probes. StoreMonitor probes a store until a probe succeeds.
constexpr bool is_valid_transition(const Transition& transition) {
  if (transition.target == Failed) return transition.source == Confirming;
  if (transition.target == Confirming) return transition.source == Suspected;
  return has_failed_probe(transition.source) == (transition.event == ProbeSucceeded);
}
static_assert(std::ranges::all_of(kTransitions, is_valid_transition));

}  // namespace

StoreHealth apply_store_event(StoreHealth health, StoreEvent event) {
  for (const Transition& transition : kTransitions) {
    if (transition.source == health && transition.event == event) return transition.target;
  }
  return health;
}

}  // namespace crossflow
