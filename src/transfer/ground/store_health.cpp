#include "transfer/ground/store_health.hpp"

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
};
// clang-format on

}  // namespace

StoreHealth apply_store_event(StoreHealth health, StoreEvent event) {
  for (const Transition& transition : kTransitions) {
    if (transition.source == health && transition.event == event) return transition.target;
  }
  return health;
}

}  // namespace crossflow
