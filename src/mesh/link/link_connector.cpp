#include "mesh/link/link_connector.hpp"

#include "base/crypto/certificate_subject.hpp"
#include "base/wire/little_endian.hpp"
#include "mesh/link/idle_interval.hpp"

namespace crossflow {
namespace {

/// Applies for kFastDiscoveryDuration after a start-up, the end of a session, a stale packet and a planned start.
constexpr Duration kFastDiscoveryInterval = 100ms;
constexpr Duration kFastDiscoveryDuration = 1s;
/// An attempt ends after this long without a packet. That limits the round trip, and delays a retry after a failure.
constexpr Duration kAttemptTimeout = 2s;
/// No attempt is initiated for this long after a packet of the peer's attempt.
constexpr Duration kResponderPriorityDuration = 300ms;
/// These bound the memory and the public-key operations that unauthenticated packets can cause.
constexpr std::size_t kMaxAttemptCount = 4;
constexpr Duration kMinAttemptInterval = 20ms;
/// The size of a flight with a certificate.
constexpr ByteCount kFlightBytes = 700;
/// A packet may join this much queue in the terminal, so pacing costs a fast link no wake-up.
constexpr Duration kMaxQueueDelay = 50ms;

/// Removes the trailer from `datagram`. Returns nullopt if it is missing or corrupt.
std::optional<std::size_t> take_mtu_trailer(ByteView& datagram) {
  if (datagram.size() < kMtuTrailerBytes) return std::nullopt;
  const ByteView trailer = datagram.last(kMtuTrailerBytes);
  datagram = datagram.first(datagram.size() - kMtuTrailerBytes);
  const auto mtu = load_little_endian<std::uint16_t>(trailer.data());
  if ((mtu ^ load_little_endian<std::uint16_t>(&trailer[2])) != 0xffff || mtu < kMinMtu) return std::nullopt;
  return mtu;
}

}  // namespace

LinkConnector::LinkConnector(const LinkSettings& settings, const Credentials& credentials, LinkStatus& status,
                             LinkCounters& counters, std::uint64_t seed)
    : credentials_(credentials),
      status_(status),
      counters_(counters),
      port_(settings.port),
      symbol_format_(settings.symbol_format),
      max_payload_bytes_(settings.symbol_format.get_datagram_bytes() - kHandshakePrefixBytes - kMtuTrailerBytes),
      random_(seed) {}

void LinkConnector::start_discovery(TimePoint now) {
  std::erase_if(attempts_,
                [](const Attempt& attempt) { return attempt.handshake->get_state() == HandshakeState::Established; });
  has_session_ = false;
  discovery_time_ = wake_time_ = discovery_start_ = now;
}

void LinkConnector::set_plan(const LinkPlan& plan, TimePoint now) {
  plan_ = plan;
  plan_.send_rate = std::max(plan.send_rate, kMinLinkRate);
  plan_.receive_rate = std::max(plan.receive_rate, kMinLinkRate);
  advance_discovery_time(now);
}

void LinkConnector::handle_stale_packet(TimePoint now) {
  discovery_start_ = now;
  discovery_time_ = discovery_time_.value_or(TimePoint::max());
  advance_discovery_time(now);
}

void LinkConnector::handle_unknown_packet(ByteView datagram) {
  const unsigned version = datagram.empty() ? 0 : datagram[0] >> 4;
  ++(version == kWireVersion ? counters_.unknown_packets : counters_.rejected_packets);
  const bool is_discovery = datagram.size() >= kDiscoveryPrefix.size() && (datagram[0] & 0xf) == 0 &&
                            std::equal(kDiscoveryPrefix.begin() + 1, kDiscoveryPrefix.end(), datagram.begin() + 1);
  // Corruption can alter the version of one packet, so the verdict needs two.
  if (!is_discovery || std::exchange(foreign_version_, version) != version) return;
  ++counters_.version_mismatches;
  status_.connection_error =
      fmt::format("the peer uses wire format version {}, but this node uses version {}", version, kWireVersion);
}

void LinkConnector::advance_discovery_time(TimePoint now) {
  if (!discovery_time_) return;
  discovery_time_ = std::min(*discovery_time_, get_next_discovery_time(now));
  wake_time_ = std::min(wake_time_, *discovery_time_);
}

void LinkConnector::cancel_attempts() {
  if (attempts_.empty()) return;
  attempts_.clear();
  wake_time_ = discovery_time_.value_or(TimePoint::max());
}

std::optional<SessionKeys> LinkConnector::handle_packet(PacketType type, ByteView datagram, bool can_start_attempt,
                                                        TimePoint now) {
  foreign_version_.reset();
  const std::optional<std::size_t> peer_mtu = take_mtu_trailer(datagram);
  if (peer_mtu && std::ranges::equal(datagram, kDiscoveryPrefix)) {
    if (can_start_attempt && check_peer_mtu(*peer_mtu)) handle_discovery(now);
    return std::nullopt;
  }
  if (peer_mtu && type != PacketType::Discovery && datagram.size() > kHandshakePrefixBytes) {
    const auto id = load_little_endian<std::uint64_t>(&datagram[1]);
    const ByteView payload = datagram.subspan(kHandshakePrefixBytes);
    const bool is_initiator = type == PacketType::ResponderHandshake;
    for (Attempt& attempt : attempts_) {
      if (attempt.id == id && attempt.is_initiator == is_initiator) return continue_attempt(attempt, payload, now);
    }
    if (!is_initiator && can_start_attempt) {
      if (!check_peer_mtu(*peer_mtu)) return std::nullopt;
      const Attempt* own_attempt = find_pending_initiator();
      if ((own_attempt != nullptr && own_attempt->id >= id) || now < next_attempt_time_) return std::nullopt;
      next_attempt_time_ = now + kMinAttemptInterval;
      return continue_attempt(start_attempt(id, /*is_initiator=*/false, now), payload, now);
    }
  }
  ++counters_.rejected_packets;
  return std::nullopt;
}

bool LinkConnector::check_peer_mtu(std::size_t peer_mtu) {
  if (SymbolFormat{.mtu = peer_mtu}.get_symbol_bytes() == symbol_format_.get_symbol_bytes()) return true;
  ++counters_.mtu_mismatches;
  status_.connection_error = fmt::format("the peer has mtu {}, but this node has mtu {}", peer_mtu, symbol_format_.mtu);
  return false;
}

void LinkConnector::handle_discovery(TimePoint now) {
  const bool is_busy = std::ranges::any_of(attempts_, [&](const Attempt& attempt) {
    return attempt.is_initiator || now < attempt.activity_time + kResponderPriorityDuration + get_exchange_time();
  });
  if (!is_busy) start_attempt(random_(), /*is_initiator=*/true, now);
}

LinkConnector::Attempt& LinkConnector::start_attempt(std::uint64_t id, bool is_initiator, TimePoint now) {
  if (attempts_.size() == kMaxAttemptCount)
    attempts_.erase(std::ranges::find(attempts_, false, &Attempt::is_initiator));
  attempts_.push_back(
      {id, is_initiator, now, credentials_.start_handshake(is_initiator, max_payload_bytes_, random_(), now)});
  wake_time_ = now;
  return attempts_.back();
}

std::optional<SessionKeys> LinkConnector::continue_attempt(Attempt& attempt, ByteView payload, TimePoint now) {
  // The peer repeated its flight before the reply could reach it.
  if (!attempt.is_initiator && now + kMaxQueueDelay < attempt.departure_time) return std::nullopt;
  attempt.reply_time = now;
  const HandshakeState previous_state = attempt.handshake->get_state();
  attempt.handshake->handle_datagram(payload, now);
  wake_time_ = now;
  if (previous_state != HandshakeState::Pending) return std::nullopt;
  attempt.activity_time = now;
  if (attempt.handshake->get_state() == HandshakeState::Failed) record_failure(attempt.handshake->get_error());
  if (attempt.handshake->get_state() != HandshakeState::Established) return std::nullopt;

  Attempt established = std::move(attempt);
  SessionKeys keys = established.handshake->take_session_keys();
  attempts_.clear();
  // The handshake has checked the certificate in an earlier flight, and a revocation may have arrived since.
  if (const Result<NodeIdentity> peer = authorize_peer({keys.peer}, credentials_); !peer) {
    record_failure(peer.error());
    return std::nullopt;
  }
  if (!established.is_initiator) attempts_.push_back(std::move(established));
  discovery_time_.reset();
  has_session_ = true;
  status_.connection_error.clear();
  return keys;
}

void LinkConnector::record_failure(const Error& error) {
  ++counters_.handshakes_failed;
  status_.connection_error = error.message;
}

void LinkConnector::poll_transmit(TimePoint now, DatagramSink& sink) {
  const Duration attempt_timeout = kAttemptTimeout + 3 * get_exchange_time();
  std::erase_if(attempts_, [&](const Attempt& attempt) { return now >= attempt.activity_time + attempt_timeout; });
  if (now + kMaxQueueDelay < busy_until_) {
    wake_time_ = busy_until_ - kMaxQueueDelay;
    return;
  }
  send_due_packets(now, sink);

  wake_time_ = discovery_time_.value_or(TimePoint::max());
  for (const Attempt& attempt : attempts_) {
    const TimePoint timer_time =
        std::max(attempt.handshake->get_wake_time().value_or(TimePoint::max()), attempt.reply_time);
    wake_time_ = std::min({wake_time_, timer_time, attempt.activity_time + attempt_timeout});
  }
}

void LinkConnector::send_due_packets(TimePoint now, DatagramSink& sink) {
  if (discovery_time_ && now >= *discovery_time_) {
    if (find_pending_initiator() == nullptr) {
      std::ranges::copy(kDiscoveryPrefix, append_datagram(kDiscoveryPrefix.size(), now, sink).begin());
    }
    discovery_time_ = has_session_ ? OptionalTime() : get_next_discovery_time(now);
  }
  for (Attempt& attempt : attempts_) {
    if (now < attempt.reply_time) continue;
    while (const std::optional<Bytes> payload = attempt.handshake->poll_datagram(now)) {
      const MutableByteView datagram = append_datagram(kHandshakePrefixBytes + payload->size(), now, sink);
      datagram[0] =
          encode_packet_type(attempt.is_initiator ? PacketType::InitiatorHandshake : PacketType::ResponderHandshake);
      store_little_endian<std::uint64_t>(&datagram[1], attempt.id);
      std::ranges::copy(*payload, datagram.begin() + kHandshakePrefixBytes);
      attempt.departure_time = busy_until_;
      if (const OptionalTime timer_time = attempt.handshake->get_wake_time())
        attempt.reply_time = busy_until_ + kFlightBytes / plan_.receive_rate + (*timer_time - now);
    }
  }
}

Duration LinkConnector::get_exchange_time() const {
  return kFlightBytes / plan_.send_rate + kFlightBytes / plan_.receive_rate;
}

const LinkConnector::Attempt* LinkConnector::find_pending_initiator() const {
  const auto attempt = std::ranges::find(attempts_, true, &Attempt::is_initiator);
  return attempt != attempts_.end() && attempt->handshake->get_state() == HandshakeState::Pending ? &*attempt : nullptr;
}

TimePoint LinkConnector::get_next_discovery_time(TimePoint now) const {
  const bool is_before_start = plan_.start && now < *plan_.start;
  const TimePoint event_time =
      is_before_start ? discovery_start_ : std::max(discovery_start_, plan_.start.value_or(discovery_start_));
  const TimePoint time =
      now < event_time + kFastDiscoveryDuration ? now + kFastDiscoveryInterval : get_next_idle_time(now);
  return is_before_start ? std::min(time, *plan_.start) : time;
}

MutableByteView LinkConnector::append_datagram(std::size_t size, TimePoint now, DatagramSink& sink) {
  busy_until_ = std::max(busy_until_, now) + (size + kMtuTrailerBytes) / plan_.send_rate;
  ++counters_.sent_packets;
  counters_.sent_bytes += size + kMtuTrailerBytes;
  counters_.sent_control_bytes += size + kMtuTrailerBytes;
  const MutableByteView datagram = sink.append_datagram(port_, size + kMtuTrailerBytes);
  store_little_endian<std::uint16_t>(&datagram[size], static_cast<std::uint16_t>(symbol_format_.mtu));
  store_little_endian<std::uint16_t>(&datagram[size + 2], static_cast<std::uint16_t>(~symbol_format_.mtu));
  return datagram.first(size);
}

}  // namespace crossflow
