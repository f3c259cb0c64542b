#include "api/common/statistic_fields.hpp"

namespace crossflow {

using enum StatisticKind;

StatisticFields<NodeStatistics> get_statistic_fields(const NodeStatistics&) {
  using Record = NodeStatistics;
  static constexpr StatisticField<Record> kFields[] = {
      {"relay_buffer_bytes", Gauge, &Record::relay_buffer_bytes, "Memory that symbols in transit use."},
      {"max_relay_buffer_bytes", Gauge, &Record::max_relay_buffer_bytes, "Highest relay_buffer_bytes so far."},
      {"required_relay_buffer_bytes", Gauge, &Record::required_relay_buffer_bytes,
       "Memory limit at which the recent traffic would not wait for memory."},
      {"unknown_messages", Counter, &Record::unknown_messages, "Ignored messages of a kind that this version lacks."},
      {"redirected_symbols", Counter, &Record::redirected_symbols,
       "Symbols passed on to a ground node that their station could not reach."},
      {"dropped_messages", Counter, &Record::dropped_messages, "Status requests and replies without a route."},
      {"received_symbol_hops", Counter, &Record::received_symbol_hops,
       "Links crossed, summed over the symbols that this ground node received."},
  };
  return kFields;
}

StatisticFields<ControlCounters> get_statistic_fields(const ControlCounters&) {
  using Record = ControlCounters;
  static constexpr StatisticField<Record> kFields[] = {
      {"sent_messages", Counter, &Record::sent_messages, "Control messages sent."},
      {"sent_bytes", Counter, &Record::sent_bytes, "Bytes of control messages sent."},
      {"received_messages", Counter, &Record::received_messages, "Control messages received."},
      {"malformed_messages", Counter, &Record::malformed_messages, "Control messages that could not be parsed."},
      {"coordinated_rounds", Counter, &Record::coordinated_rounds, "Bargaining rounds solved as the coordinator."},
      {"incomplete_rounds", Counter, &Record::incomplete_rounds, "Rounds solved without some domain's summary."},
      {"applied_plans", Counter, &Record::applied_plans, "Allocations received from a coordinator."},
      {"fallback_rounds", Counter, &Record::fallback_rounds, "Rounds whose allocation was late or lost."},
      {"coordinator_changes", Counter, &Record::coordinator_changes, "Changes of the coordinator."},
  };
  return kFields;
}

StatisticFields<ForwarderCounters> get_statistic_fields(const ForwarderCounters&) {
  using Record = ForwarderCounters;
  static constexpr StatisticField<Record> kFields[] = {
      {"source_symbols", Counter, &Record::source_symbols, "Symbols of this satellite's files given to a link."},
      {"relayed_symbols", Counter, &Record::relayed_symbols, "Symbols of other satellites given to a link."},
      {"disjoint_paths", Gauge, &Record::disjoint_paths, "Known paths to the ground that share no relay."},
      {"protected_symbols", Counter, &Record::protected_symbols, "Own symbols sent with path redundancy."},
      {"unprotected_symbols", Counter, &Record::unprotected_symbols,
       "Own symbols that lacked a path or budget for it."},
      {"redundant_symbols", Counter, &Record::redundant_symbols, "Symbols added to protected_symbols."},
      {"dropped_redundant_symbols", Counter, &Record::dropped_redundant_symbols,
       "Redundant symbols of other satellites for which a link had no budget or room."},
      {"hop_limit_dropped_symbols", Counter, &Record::hop_limit_dropped_symbols, "Symbols dropped at the hop limit."},
      {"age_limit_dropped_symbols", Counter, &Record::age_limit_dropped_symbols, "Symbols dropped at the age limit."},
  };
  return kFields;
}

StatisticFields<SenderCounters> get_statistic_fields(const SenderCounters&) {
  using Record = SenderCounters;
  static constexpr StatisticField<Record> kFields[] = {
      {"original_symbols", Counter, &Record::original_symbols, "Symbols sent for the first time."},
      {"repair_symbols", Counter, &Record::repair_symbols, "Symbols sent because the ground reported a deficit."},
      {"redundant_symbols", Counter, &Record::redundant_symbols,
       "Symbols sent ahead of feedback in end-to-end coding."},
      {"restarted_segments", Counter, &Record::restarted_segments, "Segments sent again from their start."},
      {"requests", Counter, &Record::requests, "Status requests sent."},
      {"request_bytes", Counter, &Record::request_bytes, "Bytes of status requests."},
      {"replies", Counter, &Record::replies, "Status replies received."},
      {"reply_bytes", Counter, &Record::reply_bytes, "Bytes of status replies."},
      {"rejected_replies", Counter, &Record::rejected_replies,
       "Replies that were malformed or had an invalid signature."},
      {"spool_errors", Counter, &Record::spool_errors, "Failed spool reads and commits."},
      {"accepted_files", Counter, &Record::accepted_files, "Files added to the spool."},
      {"acknowledged_files", Counter, &Record::acknowledged_files, "Files with a verified receipt."},
      {"acknowledged_bytes", Counter, &Record::acknowledged_bytes, "Bytes of files with a verified receipt."},
      {"cancelled_files", Counter, &Record::cancelled_files, "Files whose cancellation the ground confirmed."},
      {"evicted_files", Counter, &Record::evicted_files, "Files whose eviction the ground confirmed."},
      {"expired_files", Counter, &Record::expired_files, "Files whose expiry the ground confirmed."},
      {"conflicting_files", Counter, &Record::conflicting_files, "Files whose ID the ground has with other contents."},
      {"failed_files", Counter, &Record::failed_files, "Files that are damaged in the spool."},
      {"open_transfers", Gauge, &Record::open_transfers, "Transfers that are not final."},
      {"undeliverable_transfers", Gauge, &Record::undeliverable_transfers,
       "Conflicting or damaged files that are still in the spool."},
  };
  return kFields;
}

StatisticFields<SpoolUsage> get_statistic_fields(const SpoolUsage&) {
  using Record = SpoolUsage;
  static constexpr StatisticField<Record> kFields[] = {
      {"capacity_bytes", Gauge, &Record::capacity_bytes, "Size of the spool."},
      {"used_bytes", Gauge, &Record::used_bytes, "Bytes of files and reservations in the spool."},
      {"files", Gauge, &Record::file_count, "Files in the spool."},
  };
  return kFields;
}

StatisticFields<ReceiverCounters> get_statistic_fields(const ReceiverCounters&) {
  using Record = ReceiverCounters;
  static constexpr StatisticField<Record> kFields[] = {
      {"received_symbols", Counter, &Record::received_symbols, "Symbols received from stations."},
      {"solved_symbols", Counter, &Record::solved_symbols, "Original symbols computed from mixtures."},
      {"non_innovative_symbols", Counter, &Record::non_innovative_symbols,
       "Received symbols that did not raise a rank."},
      {"stored_segments", Counter, &Record::stored_segments, "Verified segments written to the delivery store."},
      {"stored_bytes", Counter, &Record::stored_bytes, "Bytes of verified segments."},
      {"corrupt_segments", Counter, &Record::corrupt_segments, "Segments that failed their hash or format check."},
      {"unknown_key_segments", Counter, &Record::unknown_key_segments,
       "Segments whose key the ground has erased or lost."},
      {"expired_segments", Counter, &Record::expired_segments, "Incomplete segments that were dropped."},
      {"deferred_segments", Counter, &Record::deferred_segments,
       "Segments dropped because their file cannot be stored while others can. Their source sends them again."},
      {"spilled_bytes", Counter, &Record::spilled_bytes, "Bytes of segments written to scratch space."},
      {"released_files", Counter, &Record::released_files, "Files published by this node."},
      {"collected_attempts", Counter, &Record::collected_attempts, "Abandoned staging entries removed."},
      {"store_errors", Counter, &Record::store_errors, "Failed delivery store operations."},
      {"scratch_errors", Counter, &Record::scratch_errors, "Failed scratch file operations."},
      {"malformed_queries", Counter, &Record::malformed_queries, "Status queries that could not be parsed."},
      {"replies", Counter, &Record::replies, "Status replies sent."},
      {"reply_bytes", Counter, &Record::reply_bytes, "Bytes of status replies."},
      {"signatures", Counter, &Record::signatures, "Signatures made."},
      {"assembly_bytes", Gauge, &Record::assembly_bytes, "Memory that incomplete segments use."},
      {"store_backlog_bytes", Gauge, &Record::store_backlog_bytes, "Bytes that wait for the delivery store."},
      {"store_queue_bytes", Gauge, &Record::store_queue_bytes, "The part of those bytes that is in scratch space."},
      {"slow_stores", Gauge, &Record::slow_stores, "Delivery stores for which a segment has waited over 10 s."},
      {"failed_stores", Gauge, &Record::failed_stores, "Delivery stores that failed while another one worked."},
      {"degraded_files", Gauge, &Record::degraded_files,
       "Released files of the fleet that lack one of their two copies."},
      {"is_store_down", Gauge, &Record::is_store_down, "1 while the delivery store fails."},
  };
  return kFields;
}

StatisticFields<PortStatistics> get_statistic_fields(const PortStatistics&) {
  using Record = PortStatistics;
  static constexpr StatisticField<Record> kFields[] = {
      {"planned_bytes_per_second", Gauge, &Record::planned_rate, "Rate that bargaining assigns; positive is outward."},
  };
  return kFields;
}

StatisticFields<LinkStatus> get_statistic_fields(const LinkStatus&) {
  using Record = LinkStatus;
  static constexpr StatisticField<Record> kFields[] = {
      {"is_usable", Gauge, &Record::is_usable, "1 if the link is up, answers and is not draining."},
      {"is_silent", Gauge, &Record::is_silent, "1 if the link is up but feedback is overdue."},
      {"is_fading", Gauge, &Record::is_fading, "1 if feedback is overdue, but for no longer than recent fades."},
      {"is_open_loop", Gauge, &Record::is_open_loop, "1 if the link has no feedback, so that it is used by its plan."},
      {"features", Gauge, &Record::features, "Bit set of the optional protocol features that both ends support."},
      {"capacity_bytes_per_second", Gauge, &Record::capacity, "Estimated capacity, net of loss and framing."},
      {"loss_ratio", Gauge, &Record::loss, "Estimated fraction of sent packets that are lost."},
      {"round_trip_seconds", Gauge, &Record::round_trip, "Round-trip time without queueing."},
      {"outstanding_symbols", Gauge, &Record::outstanding_symbols, "Symbols sent that the peer has not passed on."},
      {"credit_symbols", Gauge, &Record::credit_symbols, "Symbols that the peer's limit still allows."},
  };
  return kFields;
}

StatisticFields<LinkCounters> get_statistic_fields(const LinkCounters&) {
  using Record = LinkCounters;
  static constexpr StatisticField<Record> kFields[] = {
      {"sessions_established", Counter, &Record::sessions_established, "Completed handshakes."},
      {"handshakes_failed", Counter, &Record::handshakes_failed, "Failed handshakes."},
      {"mtu_mismatches", Counter, &Record::mtu_mismatches, "Connection packets refused because of the peer's mtu."},
      {"version_mismatches", Counter, &Record::version_mismatches, "Discovery packets of another wire format version."},
      {"mtu_black_holes", Counter, &Record::mtu_black_holes,
       "Times that the path began to drop only full-size packets."},
      {"handoff_resets", Counter, &Record::handoff_resets,
       "Times that a session abandoned its handoffs and continued."},
      {"unknown_packets", Counter, &Record::unknown_packets,
       "Ignored packets and fragments of an unknown type or channel."},
      {"sent_packets", Counter, &Record::sent_packets, "Packets sent."},
      {"sent_bytes", Counter, &Record::sent_bytes, "UDP payload bytes sent."},
      {"sent_control_bytes", Counter, &Record::sent_control_bytes, "Sent bytes that are not in data packets."},
      {"sent_data_packets", Counter, &Record::sent_data_packets, "Data packets sent, repairs included."},
      {"sent_repair_packets", Counter, &Record::sent_repair_packets,
       "Packets sent because feedback reported a deficit."},
      {"sent_proactive_packets", Counter, &Record::sent_proactive_packets, "Mixtures sent ahead of feedback."},
      {"sent_remixed_packets", Counter, &Record::sent_remixed_packets, "Mixtures made of other mixtures."},
      {"sent_handoffs", Counter, &Record::sent_handoffs, "Batches of symbols given to the link."},
      {"relayed_mixtures", Counter, &Record::relayed_mixtures, "Mixtures relayed unsolved, or sent as redundancy."},
      {"received_mixtures", Counter, &Record::received_mixtures, "Accepted symbols that some link has mixed."},
      {"lost_packets", Counter, &Record::lost_packets, "Sent packets that feedback reported missing."},
      {"returned_symbols", Counter, &Record::returned_symbols, "Unconfirmed symbols taken back from a failed link."},
      {"received_packets", Counter, &Record::received_packets, "Packets received."},
      {"received_bytes", Counter, &Record::received_bytes, "UDP payload bytes received."},
      {"received_data_packets", Counter, &Record::received_data_packets, "Authentic data packets received."},
      {"non_innovative_packets", Counter, &Record::non_innovative_packets,
       "Data packets that did not raise the rank of their handoff."},
      {"rejected_packets", Counter, &Record::rejected_packets, "Malformed, forged, corrupt or replayed packets."},
  };
  return kFields;
}

StatisticFields<FlowStatistics> get_statistic_fields(const FlowStatistics&) {
  using Record = FlowStatistics;
  static constexpr StatisticField<Record> kFields[] = {
      {"unsent_bytes", Gauge, &Record::unsent_bytes, "Bytes of the tenant that wait to be sent."},
      {"sent_bytes", Counter, &Record::sent_bytes, "Bytes of the tenant given to a link."},
      {"share_bytes_per_second", Gauge, &Record::share, "The tenant's granted rate on this satellite."},
      {"tenant_share_bytes_per_second", Gauge, &Record::tenant_share, "The tenant's bargained rate in the fleet."},
  };
  return kFields;
}

StatisticFields<ProcessStatistics> get_statistic_fields(const ProcessStatistics&) {
  using Record = ProcessStatistics;
  static constexpr StatisticField<Record> kFields[] = {
      {"uptime_seconds", Gauge, &Record::uptime, "Time since the node started."},
      {"cpu_seconds", Counter, &Record::cpu_time, "User and system CPU time."},
      {"resident_bytes", Gauge, &Record::resident_bytes, "Resident memory."},
      {"max_resident_bytes", Gauge, &Record::max_resident_bytes, "Highest resident_bytes so far."},
      {"open_descriptors", Gauge, &Record::open_descriptors, "Open file descriptors."},
  };
  return kFields;
}

StatisticFields<LoopStatistics> get_statistic_fields(const LoopStatistics&) {
  using Record = LoopStatistics;
  static constexpr StatisticField<Record> kFields[] = {
      {"wakeups", Counter, &Record::wakeups, "Wake-ups of the event loop."},
      {"polls", Counter, &Record::polls, "Polls of the protocol logic."},
      {"timed_steps", Counter, &Record::timed_steps, "Wake-ups that a deadline caused."},
      {"late_steps", Counter, &Record::late_steps, "Timed steps that began more than one poll interval late."},
      {"lateness_seconds", Counter, &Record::total_lateness, "Delay of all timed steps."},
      {"max_lateness_seconds", Gauge, &Record::max_lateness, "Highest delay of a timed step so far."},
  };
  return kFields;
}

StatisticFields<NetworkCounters> get_statistic_fields(const NetworkCounters&) {
  using Record = NetworkCounters;
  static constexpr StatisticField<Record> kFields[] = {
      {"sent_datagrams", Counter, &Record::sent_datagrams, "Datagrams sent."},
      {"sent_bytes", Counter, &Record::sent_bytes, "UDP payload bytes sent."},
      {"received_datagrams", Counter, &Record::received_datagrams, "Datagrams received."},
      {"received_bytes", Counter, &Record::received_bytes, "UDP payload bytes received."},
      {"sent_batches", Counter, &Record::sent_batches,
       "Messages given to the kernel; each holds one or more datagrams."},
      {"failed_datagrams", Counter, &Record::failed_datagrams, "Datagrams that the kernel refused to send."},
      {"ignored_datagrams", Counter, &Record::ignored_datagrams, "Datagrams from an address that belongs to no port."},
  };
  return kFields;
}

StatisticFields<FleetStatus> get_statistic_fields(const FleetStatus&) {
  using Record = FleetStatus;
  static constexpr StatisticField<Record> kFields[] = {
      {"policy_version", Gauge, &Record::policy_version, "The version of the latest published tenant setting, or 0."},
      {"plan_version", Gauge, &Record::plan_version, "The version of the published contact plan in use, or 0."},
      {"revocations", Gauge, &Record::revocation_count, "Revoked certificates."},
      {"errors", Counter, &Record::error_count, "Invalid fleet documents, and failures to store one."},
  };
  return kFields;
}

StatisticFields<IntakeCounters> get_statistic_fields(const IntakeCounters&) {
  using Record = IntakeCounters;
  static constexpr StatisticField<Record> kFields[] = {
      {"refused_files", Counter, &Record::refused_files, "API submissions refused for lack of space."},
      {"watch_accepted_files", Counter, &Record::watch_accepted_files,
       "Files that watched directories added to the spool."},
      {"watch_rejected_entries", Counter, &Record::watch_rejected_entries,
       "Entries of watched directories that cannot be sent."},
      {"watch_pending_files", Gauge, &Record::watch_pending_files,
       "Watched files that are unfinished or wait for spool space."},
      {"watch_blocked_entries", Gauge, &Record::watch_blocked_entries,
       "Rejected entries that are still in a watched directory."},
      {"watch_ignored_entries", Gauge, &Record::watch_ignored_entries,
       "Ignored entries and empty directories in watched directories."},
  };
  return kFields;
}

}  // namespace crossflow
