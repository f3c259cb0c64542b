// The plaintext of a control packet: feedback and message fragments (docs/link-protocol.md).
#pragma once

#include <array>
#include <optional>
#include <span>

#include "base/core/bytes.hpp"

namespace crossflow {

inline constexpr std::size_t kWireChannelCount = 4;
inline constexpr std::size_t kMaxFragmentsPerPacket = 6;
/// Upper bounds on the encoded size of a packet's flags, epoch and features, of a Feedback without its reports, and of
/// a MessageFragment without its bytes.
inline constexpr std::size_t kMaxControlHeaderBytes = 16;
inline constexpr std::size_t kMaxFeedbackFieldBytes = 112 + 15 * kWireChannelCount;
inline constexpr std::size_t kMaxFragmentHeaderBytes = 8;

struct FragmentAcknowledgement {
  std::uint32_t next_sequence = 0;  ///< Every earlier fragment has arrived.
  std::uint64_t received_mask = 0;  ///< Bit i: fragment next_sequence + i has arrived.

  bool operator==(const FragmentAcknowledgement&) const = default;
};

/// A snapshot of a receiver. All counts are totals for the session, so each feedback supersedes all earlier ones.
struct Feedback {
  std::uint64_t highest_packet_number = 0;  ///< 0 if no packet has arrived.
  std::uint64_t missing_packet_count = 0;   ///< Packet numbers below the highest that have not arrived.
  std::uint64_t gap_count = 0;              ///< Runs of consecutive packet numbers that were skipped.
  std::uint32_t arrival_microseconds = 0;   ///< Of the highest packet, in the receiver's clock, modulo 2^32.
  std::uint32_t delay_microseconds = 0;     ///< From that arrival to this feedback.
  std::uint64_t pair_count = 0;        ///< Back-to-back data packets that arrived directly after their predecessor.
  std::uint64_t pair_nanoseconds = 0;  ///< The sum of the gaps between the arrivals of those pairs.
  std::uint64_t released_symbols = 0;
  std::uint32_t receive_limit = 0;
  std::uint64_t unrepaired_symbols = 0;  ///< Received with ReportRequest::None.
  std::array<FragmentAcknowledgement, kWireChannelCount> channels;
  std::uint64_t first_handoff_id = 0;  ///< Every earlier handoff is complete.
  ByteView handoff_reports;            ///< From first_handoff_id on; see HandoffReportReader.
  bool is_truncated = false;           ///< If false, no packet has arrived of any handoff after the reported ones.
  std::uint64_t short_packet_run = 0;  ///< The highest packet number minus that of the last packet of full size.
  std::uint32_t skipped_handoffs = 0;  ///< The reports start this far after first_handoff_id.
};

/// A range of one channel's byte stream.
struct MessageFragment {
  std::uint32_t channel_index = 0;
  std::uint32_t sequence = 0;
  ByteView bytes;
};

struct ControlPacket {
  bool is_probe = false;  ///< Requests feedback without delay.
  std::optional<Feedback> feedback;
  std::size_t fragment_count = 0;
  std::array<MessageFragment, kMaxFragmentsPerPacket> fragments;  ///< Their channels may be unknown.
  std::uint32_t handoff_epoch = 0;        ///< How often the handoff state of the session has been reset.
  std::optional<std::uint64_t> features;  ///< Those that the sender supports.
  std::size_t padded_bytes = 0;           ///< The encoder pads the packet to this size.

  [[nodiscard]] std::span<const MessageFragment> get_fragments() const { return {fragments.data(), fragment_count}; }
};

/// Returns the number of bytes written. `output` must have room for the upper bounds above.
std::size_t encode_control_packet(const ControlPacket& packet, std::uint8_t* output);
/// Returns nullopt if `plaintext` is malformed. The views in the result refer to `plaintext`.
std::optional<ControlPacket> parse_control_packet(ByteView plaintext);

}  // namespace crossflow
