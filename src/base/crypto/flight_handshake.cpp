#include "base/crypto/flight_handshake.hpp"

#include <algorithm>

#include "base/core/backoff.hpp"
#include "base/crypto/sha256.hpp"

namespace crossflow {
namespace {

constexpr std::size_t kHeaderBytes = 2;
constexpr std::size_t kChecksumBytes = 4;
constexpr std::size_t kMaxPieceCount = 16;
constexpr std::size_t kMinDatagramBytes = 256;

/// Loss on a terminal is not congestion, and a contact carries nothing until its handshake ends. The timeout therefore
/// starts just above a low-orbit round trip, and grows only after more failures than random loss explains.
Duration get_retransmission_timeout(unsigned retransmission_count) {
  constexpr unsigned kConstantTimeoutCount = 4;
  Backoff backoff(100ms, 800ms);
  for (unsigned count = kConstantTimeoutCount; count < retransmission_count; ++count) backoff.take_delay();
  return backoff.get_delay();
}

bool has_valid_checksum(ByteView datagram) {
  if (datagram.size() <= kHeaderBytes + kChecksumBytes) return false;
  const Digest digest = compute_sha256(datagram.first(datagram.size() - kChecksumBytes));
  return std::ranges::equal(datagram.last(kChecksumBytes), ByteView(digest).first(kChecksumBytes));
}

}  // namespace

FlightHandshake::FlightHandshake(std::unique_ptr<KeyExchange> key_exchange, bool is_initiator,
                                 std::size_t max_datagram_bytes, TimePoint now)
    : key_exchange_(std::move(key_exchange)),
      is_initiator_(is_initiator),
      max_datagram_bytes_(max_datagram_bytes),
      expected_flight_number_(is_initiator ? 0 : 1) {
  CROSSFLOW_CHECK(max_datagram_bytes >= kMinDatagramBytes);
  if (is_initiator) process_flight({}, now);
}

void FlightHandshake::handle_datagram(ByteView datagram, TimePoint now) {
  if (!has_valid_checksum(datagram)) return;
  const std::uint8_t flight_number = datagram[0];
  const std::size_t piece_index = datagram[1] >> 4;
  const std::size_t piece_count = (datagram[1] & 0xf) + 1;
  if (!is_initiator_ && flight_number + 2 == expected_flight_number_) {
    if (piece_index == 0) next_datagram_index_ = 0;  // The initiator has not received the reply to this flight.
    return;
  }
  if (!key_exchange_ || flight_number != expected_flight_number_ || piece_index >= piece_count) return;

  received_pieces_.resize(piece_count);
  received_pieces_[piece_index].assign(datagram.begin() + kHeaderBytes, datagram.end() - kChecksumBytes);
  Bytes flight;
  for (const Bytes& piece : received_pieces_) {
    if (piece.empty()) return;
    flight.insert(flight.end(), piece.begin(), piece.end());
  }
  received_pieces_.clear();
  process_flight(flight, now);
}

void FlightHandshake::process_flight(ByteView flight, TimePoint now) {
  KeyExchange::Step step = key_exchange_->process_flight(flight);
  outcome_ = std::move(step.outcome);
  queue_flight(step.flight, expected_flight_number_ + 1);
  expected_flight_number_ += 2;
  retransmission_count_ = 0;
  retransmission_time_.reset();
  if (get_state() != HandshakeState::Pending) {
    key_exchange_.reset();
  } else if (is_initiator_) {
    retransmission_time_ = now + get_retransmission_timeout(0);
  }
}

void FlightHandshake::queue_flight(ByteView flight, std::uint8_t flight_number) {
  const std::size_t piece_bytes = max_datagram_bytes_ - kHeaderBytes - kChecksumBytes;
  const std::size_t piece_count = (flight.size() + piece_bytes - 1) / piece_bytes;
  CROSSFLOW_CHECK(piece_count <= kMaxPieceCount);
  outgoing_datagrams_.clear();
  next_datagram_index_ = 0;
  for (std::size_t index = 0; index < piece_count; ++index) {
    const ByteView payload = flight.first(std::min(piece_bytes, flight.size()));
    flight = flight.subspan(payload.size());
    Bytes& datagram = outgoing_datagrams_.emplace_back(kHeaderBytes + payload.size());
    datagram[0] = flight_number;
    datagram[1] = static_cast<std::uint8_t>(index << 4 | (piece_count - 1));
    std::ranges::copy(payload, datagram.begin() + kHeaderBytes);
    const Digest digest = compute_sha256(datagram);
    datagram.insert(datagram.end(), digest.begin(), digest.begin() + kChecksumBytes);
  }
}

std::optional<Bytes> FlightHandshake::poll_datagram(TimePoint now) {
  if (retransmission_time_ && now >= *retransmission_time_) {
    next_datagram_index_ = 0;
    retransmission_time_ = now + get_retransmission_timeout(++retransmission_count_);
  }
  if (next_datagram_index_ == outgoing_datagrams_.size()) return std::nullopt;
  return outgoing_datagrams_[next_datagram_index_++];
}

HandshakeState FlightHandshake::get_state() const {
  if (!outcome_) return HandshakeState::Failed;
  return outcome_->has_value() ? HandshakeState::Established : HandshakeState::Pending;
}

SessionKeys FlightHandshake::take_session_keys() {
  CROSSFLOW_CHECK(get_state() == HandshakeState::Established && (*outcome_)->send_cipher);
  return std::move(**outcome_);
}

const Error& FlightHandshake::get_error() const {
  CROSSFLOW_CHECK(get_state() == HandshakeState::Failed);
  return outcome_.error();
}

}  // namespace crossflow
