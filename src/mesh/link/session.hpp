// What a Link needs of its session, whether or not the peer can answer.
#pragma once

#include "base/wire/datagram_sink.hpp"
#include "mesh/link/link_types.hpp"
#include "mesh/link/packet_offload.hpp"

namespace crossflow {

/// The members that Link also has follow Link's contracts. Each keeps the link's status and counters current. The
/// defaults are those of a direction that the session does not have.
class Session {
 public:
  Session() = default;
  Session(const Session&) = delete;
  Session& operator=(const Session&) = delete;
  virtual ~Session() = default;

  virtual void set_plan(const LinkPlan& /*plan*/, TimePoint /*now*/) {}
  virtual void set_standby(bool /*is_standby*/, TimePoint /*now*/) {}
  /// Each returns false if the packet is malformed, not authentic or replayed.
  virtual bool handle_data_packet(ByteView /*datagram*/, TimePoint /*arrival*/, TimePoint /*now*/) { return false; }
  virtual bool handle_control_packet(ByteView /*datagram*/, TimePoint /*arrival*/, TimePoint /*now*/) { return false; }
  [[nodiscard]] virtual SharedKey get_receive_key() const { return nullptr; }
  /// Returns the number of accepted packets.
  virtual std::size_t handle_decrypted_packets(const DecryptedPackets& /*decrypted*/, TimePoint /*now*/) { return 0; }
  virtual void deliver_received_rows(TimePoint /*now*/) {}
  /// Checks soon whether the peer still answers.
  virtual void request_probe() {}
  virtual void withdraw_handoffs(TimePoint /*now*/) {}
  virtual void poll_transmit(TimePoint /*now*/, DatagramSink& /*sink*/) {}
  /// Passes all rows that the session holds to the observer. Call it before destroying the session.
  virtual void flush_batches(TimePoint now) = 0;

  virtual void send_batch(SymbolBatch batch, TimePoint now) = 0;
  virtual void set_receive_limit(std::size_t /*symbols*/) {}
  virtual void set_send_limit(std::size_t /*symbols*/) {}
  virtual void release_symbols(std::size_t /*count*/, TimePoint /*now*/) {}
  virtual bool send_message(MessageChannel /*channel*/, ByteView /*message*/) { return false; }

  [[nodiscard]] TimePoint get_wake_time() const { return wake_time_; }
  [[nodiscard]] TimePoint get_ready_time() const { return ready_time_; }
  [[nodiscard]] virtual ByteCount get_queued_message_bytes(MessageChannel /*channel*/) const { return 0; }
  /// True if the peer has answered, and still does.
  [[nodiscard]] virtual bool is_responsive() const { return false; }
  /// True if feedback is late or impossible, so that a handshake may replace the session.
  [[nodiscard]] virtual bool is_overdue() const { return true; }
  [[nodiscard]] virtual bool has_ended(TimePoint now) const = 0;

 protected:
  TimePoint wake_time_;
  TimePoint ready_time_ = TimePoint::max();
};

}  // namespace crossflow
