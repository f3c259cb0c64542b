// What a sender is doing with a transfer. The phase is volatile; SpoolState is what survives a restart.
#pragma once

#include <cstdint>

namespace crossflow {

enum class TransferPhase : std::uint8_t {
  Idle,           ///< Just loaded, or in a state that needs nothing from the ground.
  Queued,         ///< Waits for its turn to send, or is paused.
  AwaitingQuery,  ///< Waits for its turn to ask the ground for its progress or its cancellation.
  Querying,       ///< Open, and waits for that answer.
  Sending,        ///< Open: sends, repairs and waits for the receipt. A cancellation leaves it open.
  Committing,     ///< Open, but silent until its outcome is durable.
  Deferred        ///< Closed for a while, because its store has failed or has a full queue.
};

/// An open transfer has an OutgoingFile.
constexpr bool is_open(TransferPhase phase) {
  return phase == TransferPhase::Querying || phase == TransferPhase::Sending || phase == TransferPhase::Committing;
}

constexpr bool is_valid_transition(TransferPhase from, TransferPhase to) {
  using enum TransferPhase;
  switch (from) {
    case Idle:
      return to == Queued || to == AwaitingQuery;
    case Queued:
      return to == Sending || to == AwaitingQuery || to == Idle;  // A repeated submission can find its copy damaged.
    case AwaitingQuery:
      return to == Querying || to == Idle;
    case Querying:
      return to == Sending || to == Queued || to == Committing || to == Deferred || to == Idle;
    case Sending:
      return to == Committing || to == Deferred || to == Idle;
    case Committing:
      // A cancellation that is committed first reopens the exchange. The pending outcome can then end any later phase.
      return to == Idle || to == Sending;
    case Deferred:
      return to == AwaitingQuery || to == Idle;
  }
  return false;
}

}  // namespace crossflow
