// One thread's work on payload bytes: socket calls, ciphers and mixtures. It exchanges only jobs with the node's
// thread.
#pragma once

#include <map>

#include "daemon/udp/symbol_slot.hpp"
#include "mesh/link/packet_offload.hpp"

namespace crossflow {

/// A socket, and the ports that receive from it. Call LaneScheduler::pause_receiving() before changing them.
struct Listener {
  UdpSocket socket;
  std::map<SocketAddress, PortIndex> ports;  ///< By the peer's address.
  bool accepts_any_sender = false;
  bool is_shared = false;  ///< More ports may be added.
  /// Datagrams of unknown senders that may be part of an address validation are delivered without a port.
  bool validates_senders = false;

  // The scheduler's lock guards the rest.
  std::size_t ciphertext_symbol_bytes = 0;                   ///< 0 unless the last decrypted packet had ciphertext.
  std::size_t slot_count = std::tuple_size_v<ReceiveSlots>;  ///< For the next receive call.
  std::size_t remaining_batch_count = 0;                     ///< Of the current step. 0 once the socket is empty.
  TimePoint full_time{};                                     ///< When a receive call last filled all its slots.
  TimePoint empty_time = TimePoint::clock::now();            ///< When a receive call last emptied the socket.
};

/// What the lanes know of the node. A change replaces it, so that no lane waits.
struct ReceiveContext {
  std::vector<ReceiveKey> keys;  ///< One for each port.
  WallClock wall_clock;
};

struct DatagramOrigin {
  UdpSocket* socket = nullptr;
  std::optional<PortIndex> port;
  SocketAddress sender;
  bool is_from_peer = false;
  LocalAddress local_address{};
  TimePoint arrival;
};

/// Consecutive decrypted data packets of one batch, or else one datagram as it arrived.
struct ReceivedItem {
  const DatagramOrigin& origin;
  const ReceiveContext& context;
  std::span<const IncomingRun> runs;
  std::span<Symbol> symbols;
  ByteView datagram;
  std::size_t byte_count = 0;
};

/// The datagrams of one receive call.
class ReceiveJob {
 public:
  [[nodiscard]] bool has_item() const { return next_.item < items_.size(); }
  /// These two require has_item(). An item is valid until clear().
  [[nodiscard]] TimePoint get_next_arrival() const { return items_[next_.item].origin.arrival; }
  ReceivedItem take_item();
  /// Returns the size of the last decrypted packet's symbol, or 0 if that is not ciphertext.
  [[nodiscard]] std::optional<std::size_t> get_ciphertext_symbol_bytes() const;
  /// Returns the number of datagrams from unknown senders.
  std::size_t clear();

 private:
  friend class Lane;

  /// Counts of the elements of the vectors below, or indexes into them.
  struct Counts {
    std::size_t item = 0;
    std::size_t run = 0;
    std::size_t symbol = 0;
    std::size_t byte = 0;
  };
  struct Item {
    DatagramOrigin origin;
    std::size_t run_count = 0;
    std::size_t symbol_count = 0;
    std::size_t byte_count = 0;
  };

  std::shared_ptr<const ReceiveContext> context_;
  std::vector<Item> items_;
  DataPacketDecryptor::Output packets_;
  Bytes bytes_;
  Counts next_;
  std::size_t ignored_count_ = 0;
};

struct SendRoute {
  UdpSocket* socket = nullptr;
  SocketAddress peer;
  LocalAddress source{};  ///< The address by which the peer knows this node, once it has sent to it.
};

/// Datagrams for one socket.
class SendJob {
 public:
  /// Returns how many more datagrams of `size` bytes the job takes. An empty job takes at least one.
  [[nodiscard]] std::size_t count_free_datagrams(const SendRoute& route, std::size_t size) const;
  MutableByteView append_datagram(const SendRoute& route, std::size_t size);
  void append_run(const SendRoute& route, const SharedKey& key, const OutgoingRun& run);
  [[nodiscard]] bool empty() const { return items_.empty(); }
  [[nodiscard]] UdpSocket& get_socket() const { return *items_.front().route.socket; }
  void clear();

 private:
  friend class Lane;

  /// With a key, `size` consecutive elements of runs_. Without, one datagram of `size` bytes of bytes_.
  struct Item {
    SendRoute route;
    SharedKey key;
    std::size_t size = 0;
  };

  std::vector<Item> items_;
  std::vector<OutgoingRun> runs_;
  Bytes bytes_;
  std::size_t total_bytes_ = 0;
};

class alignas(64) Lane {
 public:
  /// Makes one system call. Unless `symbol_bytes` is 0, the kernel writes the first batches into the blocks of
  /// symbols of that size.
  std::span<const ReceivedBatch> read_batches(UdpSocket& socket, std::size_t slot_count, std::size_t symbol_bytes);
  /// Fills `job` with the batches of the last read_batches(). A call at `empty_time` had emptied the socket before.
  void decrypt_batches(Listener& listener, std::shared_ptr<const ReceiveContext> context, TimePoint empty_time,
                       ReceiveJob& job);
  /// `buffer` then refers to the symbols of `job`.
  void seal_datagrams(const SendJob& job, SendBuffer& buffer);

 private:
  /// Each reserves symbols for the longest batch. A call has more slots only after short batches, which are copied.
  static constexpr std::size_t kSymbolSlotCount = 4;

  void decrypt_batch(const ReceivedBatch& batch, SymbolSlot& symbols, Listener& listener, TimePoint arrival,
                     ReceiveJob& job);

  ReceiveSlots slots_;
  std::array<SymbolSlot, std::tuple_size_v<ReceiveSlots>> symbol_slots_;
  std::size_t batch_count_ = 0;
  DataPacketDecryptor decryptor_;
  std::unique_ptr<PacketCipher> cipher_;  // These two are null outside of decrypt_batches().
  const NumberedKey* cipher_key_ = nullptr;
  MixtureBuffers mixture_buffers_;
};

}  // namespace crossflow
