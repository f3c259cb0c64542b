// Mixes, encrypts and sends a node's datagrams on the threads of a pool, in the order of their appending.
#pragma once

#include <deque>

#include "daemon/runtime/cooperative_pool.hpp"
#include "daemon/udp/udp_socket.hpp"
#include "mesh/link/packet_offload.hpp"

namespace crossflow {

struct SendRoute {
  UdpSocket* socket = nullptr;
  SocketAddress peer;
  LocalAddress source{};  ///< The address by which the peer knows this node, once it has sent to it.
};

/// Only the pool's owner may call any member but run_job().
class SendPipeline {
 public:
  using Lock = CooperativePool::Lock;
  using Ticket = PacketOffload::Ticket;

  SendPipeline(CooperativePool& pool, std::size_t thread_count) : pool_(pool), threads_(thread_count) {}

  /// These three follow the contracts of DatagramSink and PacketOffload.
  MutableByteView append_datagram(const SendRoute& route, std::size_t size);
  Ticket defer_packet(const SendRoute& route, const SharedKey& key, const DeferredPacket& packet);
  void wait_for_packets(Ticket ticket);

  /// Returns once every datagram is sent, or another thread is certain to send it. Adds the finished jobs to
  /// `counters`.
  void flush_datagrams(NetworkCounters& counters);

  /// A CooperativePool::JobRunner.
  bool run_job(Lock& lock, std::size_t thread_index);

 private:
  /// With a key, `size` consecutive packets of Job::packets. Without, one datagram of `size` bytes of Job::bytes.
  struct Run {
    SendRoute route;
    SharedKey key;
    std::size_t size = 0;
  };
  /// The datagrams of one system call.
  struct Job {
    std::vector<Run> runs;
    std::vector<DeferredPacket> packets;
    Bytes bytes;
    std::size_t total_bytes = 0;
    std::unique_ptr<SendBuffer> buffer;  ///< Set once it holds the job's datagrams.
    std::size_t thread_index = 0;        ///< Of the thread that owns `buffer`.
  };
  struct alignas(64) ThreadState {
    std::vector<std::unique_ptr<SendBuffer>> free_buffers;  ///< The pool's lock guards it.
    MixtureBuffers mixture_buffers;
  };

  Job& reserve_bytes(const SendRoute& route, std::size_t size);
  void submit_open_job(Lock& lock);
  void run_until_sent(Lock& lock, Ticket ticket);
  static void write_datagrams(Job& job, SendBuffer& send_buffer, MixtureBuffers& mixture_buffers);
  void send_first_job(Lock& lock);

  CooperativePool& pool_;
  std::vector<ThreadState> threads_;
  std::unique_ptr<Job> open_job_ = std::make_unique<Job>();
  Ticket open_ticket_ = 1;
  Ticket known_sent_ticket_ = 0;  // The owner's copy of sent_ticket_.

  // The pool's lock guards the rest.
  alignas(64) std::deque<std::unique_ptr<Job>> jobs_;
  std::size_t started_count_ = 0;  // The first of jobs_.
  bool is_sending_ = false;
  Ticket sent_ticket_ = 0;
  SendResult uncounted_result_;
  std::vector<std::unique_ptr<Job>> free_jobs_;
};

}  // namespace crossflow
