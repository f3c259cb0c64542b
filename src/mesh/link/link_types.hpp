// The settings, status, counters and events of a Link.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>

#include "base/core/bytes.hpp"
#include "base/core/identity.hpp"
#include "base/core/time.hpp"
#include "base/core/units.hpp"
#include "base/wire/symbol_batch.hpp"

namespace crossflow {

/// One bit for each optional part of the wire format. A node uses such a part only if LinkStatus::features has its bit,
/// so a fleet can be upgraded node by node (docs/link-protocol.md).
using FeatureSet = std::uint64_t;
inline constexpr FeatureSet kOperationsFeature = 1;    ///< Telemetry, commands and uploads.
inline constexpr FeatureSet kBackhaulFeature = 16;     ///< The messages of backhaul.proto that 0.3.0 lacks.
inline constexpr FeatureSet kEarlyReleaseFeature = 4;  ///< Mixtures of only the unconfirmed rows of a handoff.
inline constexpr FeatureSet kCiphertextFeature = 8;    ///< PacketType::CiphertextData.
inline constexpr FeatureSet kSupportedFeatures =
    kCiphertextFeature | kEarlyReleaseFeature | kOperationsFeature | kBackhaulFeature;

class BackhaulGroup;
class RepairScheme;

struct LinkSettings {
  PortIndex port = 0;
  SymbolFormat symbol_format;
  const RepairScheme* baseline_repair = nullptr;  ///< If set, it replaces recoding.
  /// The driver may delay any wake time or received datagram until the next multiple of this interval.
  Duration poll_interval = 1ms;
  FeatureSet features = kSupportedFeatures;
  double open_loop_loss = 0;  ///< The loss that an open-loop session must expect.
  /// If set, the links to ground nodes join it. Every other session has its own congestion controller.
  std::shared_ptr<BackhaulGroup> backhaul_group;
};

/// A slower direction cannot carry the handshake and the keepalives of a session.
inline constexpr Rate kMinLinkRate = 0.001_mbps;

/// The current or next planned contact of a port, or else the port's configured rates with no times. Rates are in UDP
/// payload bytes. `send_rate` is an upper bound on what the link sends.
struct LinkPlan {
  Rate send_rate;
  Rate receive_rate;
  std::optional<TimePoint> start;
  std::optional<TimePoint> end;

  /// The station's packets take another path, to which the rate of that direction refers.
  bool is_one_way = false;
  /// A satellite sends open loop to the holder of this certificate, if any, unless a session gets feedback.
  Bytes peer_certificate;
  WallClock wall_clock;  ///< Dates the keys of open-loop sessions.
  /// The link is a downlink, and its satellite has no other session. It then sends through every fade.
  bool is_only_path = false;
};

enum class MessageChannel : std::uint8_t { Control, Ground, Fleet, Backhaul };
/// Between two satellites. Each channel enlarges all feedback, and a crosslink has no other use for this one.
inline constexpr MessageChannel kForwarderChannel = MessageChannel::Backhaul;
inline constexpr std::size_t kMessageChannelCount = 4;
inline constexpr std::size_t kMaxLinkMessageBytes = 64 << 10;

struct LinkStatus {
  std::optional<NodeIdentity> peer;     ///< Set while a session is up.
  bool is_usable = false;               ///< Up, not silent and not draining: new handoffs may start.
  bool is_silent = false;               ///< Up, but feedback is overdue.
  Rate capacity;                        ///< Estimated symbol bytes a second, net of loss and framing.
  double loss = 0;                      ///< Estimated fraction of sent packets that are lost.
  Duration round_trip{};                ///< The minimum, without queueing.
  std::size_t outstanding_symbols = 0;  ///< Handed to this link and not yet released by the peer.
  std::size_t unconfirmed_symbols = 0;  ///< Held by this link until the peer confirms them.
  std::size_t receiving_symbols = 0;    ///< Held by this link until Link::deliver_received_rows().
  std::size_t credit_symbols = 0;       ///< What the peer's limit still allows.
  std::string connection_error;         ///< Why the port has no session, or why its session cannot carry data.
  bool is_fading = false;               ///< Feedback is overdue, but for no longer than this link's recent fades.
  bool is_one_way = false;              ///< A downlink that has no uplink of its own.
  bool is_open_loop = false;            ///< The session has no feedback, so the satellite sends by its plan.
  bool is_mtu_black_hole = false;       ///< Only short packets arrive, so the link is not usable.
  bool has_own_queue = false;           ///< A backhaul's receiver, or a queue that the others lack, limits it.
  bool has_paced_window = false;        ///< Congestion control paces the data in flight.
  FeatureSet features = 0;              ///< Those that both ends support. Final once the link is usable.
  Rate message_rate;                    ///< What the message channels can deliver together.
  /// How long a symbol occupies the sender's memory, and the receiver's credit, if half of the repairs are proactive.
  Duration send_hold_time{};
  Duration receive_hold_time{};
  OptionalTime planned_end;       ///< Unless the link has outlived it.
  TimePoint confirmed_send_time;  ///< When the newest packet that the peer has reported was sent.
};

/// Totals over all sessions. Byte counts are UDP payload bytes.
struct LinkCounters {
  std::uint64_t sessions_established = 0;
  std::uint64_t handshakes_failed = 0;
  std::uint64_t mtu_mismatches = 0;      ///< Discovery and handshake packets refused because of their sender's MTU.
  std::uint64_t version_mismatches = 0;  ///< Discovery packets of another version of the wire format.
  std::uint64_t mtu_black_holes = 0;     ///< Times that the path began to drop only packets of full size.
  std::uint64_t handoff_resets = 0;      ///< Times that a session abandoned its handoffs and continued.
  std::uint64_t unknown_packets = 0;     ///< Ignored packets of an unknown type, and fragments of an unknown channel.
  std::uint64_t sent_packets = 0;
  ByteCount sent_bytes = 0;
  ByteCount sent_control_bytes = 0;          ///< All but data packets: discovery, handshakes, feedback and messages.
  std::uint64_t sent_data_packets = 0;       ///< Includes the next two.
  std::uint64_t sent_repair_packets = 0;     ///< Sent because feedback reported a deficit.
  std::uint64_t sent_proactive_packets = 0;  ///< Mixtures sent ahead of feedback.
  std::uint64_t sent_remixed_packets = 0;    ///< Mixtures that this node made of other nodes' mixtures.
  std::uint64_t sent_handoffs = 0;
  std::uint64_t relayed_mixtures = 0;  ///< Symbols that reached this node as mixtures, and left it unsolved.
  std::uint64_t lost_packets = 0;      ///< Sent packets that feedback reported missing.
  std::uint64_t returned_symbols = 0;  ///< Passed to LinkObserver::on_batch_returned().
  std::uint64_t received_packets = 0;
  ByteCount received_bytes = 0;
  std::uint64_t received_data_packets = 0;   ///< Authentic and not replayed; includes the next one.
  std::uint64_t non_innovative_packets = 0;  ///< Data packets that did not raise the rank of their handoff.
  std::uint64_t received_mixtures = 0;       ///< Accepted symbols that the peer or an earlier link has mixed.
  std::uint64_t rejected_packets = 0;        ///< Malformed, forged, corrupt, replayed or of another session.
};

/// No callback may call a non-const member of the Link that invoked it. Batches are received and returned before
/// on_link_down().
class LinkObserver {
 public:
  virtual ~LinkObserver() = default;
  virtual void on_link_up(PortIndex port, const NodeIdentity& peer, TimePoint now) = 0;
  virtual void on_link_down(PortIndex port, TimePoint now) = 0;
  /// The session continues, but its credit starts anew: symbols that were received earlier must not be released.
  virtual void on_handoffs_reset(PortIndex /*port*/, TimePoint /*now*/) {}
  /// The batch counts against the receive limit until Link::release_symbols(). The link leaves hop_count unchanged.
  virtual void on_batch_received(PortIndex port, SymbolBatch batch, TimePoint now) = 0;
  /// Returns the rows that the peer had not confirmed when the session ended or reset its handoffs.
  virtual void on_batch_returned(PortIndex port, SymbolBatch batch, TimePoint now) = 0;
  virtual void on_message(PortIndex port, MessageChannel channel, Bytes message, TimePoint now) = 0;
};

}  // namespace crossflow
