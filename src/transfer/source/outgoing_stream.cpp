#include "transfer/source/outgoing_stream.hpp"

#include <utility>

#include "base/wire/protobuf_bytes.hpp"
#include "transfer/format/status_format.pb.h"
#include "transfer/format/stream_envelope.hpp"

namespace crossflow {
namespace {

/// Also the interval while the first pass is being sent, when a report only updates progress and estimates.
constexpr Duration kMaxQueryInterval = 3s;
/// Follows a report from another node than the owner, because the next one decides whether the stream moves.
constexpr Duration kOwnerQueryInterval = 400ms;
/// Keeps the ground from expiring a stream that is paused or preempted.
constexpr Duration kKeepAliveInterval = 60s;
/// A stream whose symbols are still arriving is draining from a queue, so its repairs wait this many timeouts.
constexpr int kTimeoutsDespiteProgress = 3;
/// A header that other symbols have overtaken by this time is sent again during the first pass. It costs one symbol.
constexpr Duration kHeaderTimeout = 2s;
/// A small file leaves a ground node without weight that has not confirmed it this long after the first query.
constexpr Duration kSlowNodeTimeout = 300ms;
/// A lost receipt of a small file is requested again this soon, even if large files have lengthened the repair timeout.
constexpr Duration kExpressQueryInterval = 400ms;
/// The shortest query intervals of an urgent file (journal/path-redundancy.md). Most express files need no query.
constexpr Duration kUrgentQueryInterval = 50ms;
constexpr Duration kUrgentExpressQueryInterval = 150ms;

}  // namespace

OutgoingStream::OutgoingStream(SendContext& context, BatchQueue& queue, StreamHeader header, ByteView manifest,
                               GroundAddress destination)
    : context_(context),
      queue_(queue),
      tenant_(header.key.file.tenant),
      is_express_(header.segmentation.file_size <= context.settings.express_file_bytes),
      destination_(destination) {
  const std::size_t symbol_bytes = context.get_symbol_bytes();
  const std::size_t max_header_symbols = context.sealer ? kMaxEnvelopeSymbols : 1;
  const std::uint64_t max_symbol_count =
      max_header_symbols +
      divide_rounding_up(manifest.size() + header.segmentation.get_segment_size(header.segment_index),
                         symbol_bytes - (context.sealer ? kGenerationPrefixBytes : 0));
  header.generation_size = static_cast<std::uint32_t>(
      std::min<std::uint64_t>(std::max<std::uint64_t>(context.settings.generation_size,
                                                      divide_rounding_up(max_symbol_count, kMaxStreamGenerations)),
                              kMaxGenerationSymbols));
  header.manifest_bytes = static_cast<std::uint32_t>(manifest.size());
  // The longest names leave no room for the hint at the smallest MTU.
  if (header.chaining_value && encode_stream_header(header).size() > symbol_bytes) header.chaining_value.reset();
  // Without encryption, the same holds for the deadline, which the ground only reports.
  if (header.deadline && !context.sealer && encode_stream_header(header).size() > symbol_bytes) header.deadline.reset();
  StreamSource source{.segment_index = header.segment_index, .prefix = encode_stream_header(header)};
  if (context.sealer) {
    if (kGenerationPrefixBytes + kEnvelopeBytes + source.prefix.size() > header.generation_size * symbol_bytes) {
      header.generation_size = kMaxEnvelopeSymbols;
      source.prefix = encode_stream_header(header);
    }
    source.prefix = context.sealer->seal_envelope(source.prefix);
    source.cipher = std::make_shared<StreamCipher>(context.sealer->get_keys(), source.prefix, header, symbol_bytes);
  }
  source.stream_id = compute_stream_id(source.prefix);
  source.layout =
      source.cipher ? source.cipher->get_layout() : make_stream_layout(header, source.prefix.size(), symbol_bytes);
  source.prefix.insert(source.prefix.end(), manifest.begin(), manifest.end());
  generations_.resize(source.layout.get_generation_count());
  source_ = std::make_shared<const StreamSource>(std::move(source));
  context.settings.payload->record_prefix(source_->stream_id, source_->prefix);
}

void OutgoingStream::queue_originals() {
  for (std::size_t index = 0; index < generations_.size(); ++index) {
    if (!is_generation_complete(index))
      queue_deficit(index, generations_[index].rank == 0 ? BatchKind::Original : BatchKind::Repair);
  }
  is_first_pass_sent_ = queued_count_ == 0;
}

void OutgoingStream::start_probe(TimePoint now) {
  probed_addresses_ = context_.steering.list_likely_addresses(destination_, now);
  last_deadline_ = now;
  query_time_ = now;
}

bool OutgoingStream::exclude_probed_address(GroundAddress address) {
  std::erase(probed_addresses_, address);
  probe_index_ = 0;
  return probed_addresses_.empty();
}

std::uint64_t OutgoingStream::get_confirmed_bytes() const {
  return clip_range({0, source_->layout.get_symbol_offset(total_rank_)}, source_->layout.content).length;
}

bool OutgoingStream::is_generation_complete(std::size_t index) const {
  return generations_[index].rank == source_->layout.get_generation_size(index);
}

void OutgoingStream::record_sent(const QueuedBatch& sent, TimePoint deadline, TimePoint now) {
  if (!std::exchange(is_steered_, true)) destination_ = context_.steering.steer_address(destination_, is_express_, now);
  Generation& generation = generations_[sent.batch.header.block.generation_index];
  generation.deadline = std::max({generation.deadline, deadline, now});
  last_deadline_ = std::max(last_deadline_, generation.deadline);
  send_time_ = now;
  is_stalled_ = false;
  const std::size_t count = sent.batch.get_symbol_count();
  context_.repair_timeout.record_sent(tenant_, count, now);
  SenderCounters& counters = context_.counters;
  if (sent.kind == BatchKind::Repair) {
    counters.repair_symbols += count;
    generation.is_repaired = true;
  } else {
    (sent.kind == BatchKind::Original ? counters.original_symbols : counters.redundant_symbols) += count;
    generation.first_pass_count += static_cast<std::uint16_t>(count);
  }
  record_dropped(sent, now);
}

void OutgoingStream::record_dropped(const QueuedBatch& dropped, TimePoint now) {
  CROSSFLOW_CHECK(dropped.batch.get_symbol_count() <= queued_count_);
  queued_count_ -= dropped.batch.get_symbol_count();
  generations_[dropped.batch.header.block.generation_index].queued_count -= dropped.batch.get_symbol_count();
  if (queued_count_ == 0) is_first_pass_sent_ = true;
  const Duration interval = queued_count_ == 0 ? get_query_interval(now) : kMaxQueryInterval;
  query_time_ = get_earliest(query_time_, context_.align_query_time(now, interval));
}

GroundAddress OutgoingStream::write_query(status_format::StreamQuery& query, TimePoint now) {
  query.set_stream_id(source_->stream_id);
  query.set_is_urgent(is_urgent_ && !is_express_);
  query.set_needs_original_masks(context_.coding->needs_original_masks());
  leave_slow_node(now);
  const GroundAddress destination = is_probing() ? probed_addresses_[probe_index_++] : destination_;
  if (probe_index_ < probed_addresses_.size()) return destination;
  probe_index_ = 0;
  const bool needs_report = is_first_pass_sent_ || is_probing();
  query_time_ = context_.align_query_time(now, needs_report ? get_query_interval(now) : kKeepAliveInterval);
  return destination;
}

void OutgoingStream::handle_report(const status_format::StreamReport& report, NodeId ground_node, TimePoint query_time,
                                   TimePoint now) {
  const bool is_decoded = report.state() == status_format::DECODED;
  if (query_time < report_time_) return;
  // The first owner can fail before it has reported anything.
  const bool has_moved = reporter_ ? ground_node != reporter_
                                   : is_steered_ && context_.steering.is_owner_replaced(destination_, ground_node, now);
  if (!update_owner(ground_node, is_decoded || !report.rank_runs().empty())) {
    query_time_ = get_earliest(query_time_, context_.align_query_time(now, kOwnerQueryInterval));
    return;
  }
  const std::size_t previous_rank = total_rank_;
  if (is_decoded) {
    confirm_all(ground_node, now);
  } else {
    std::size_t index = 0;
    int mask_index = 0;
    for (int run = 0; run + 1 < report.rank_runs_size(); run += 2) {
      for (const std::size_t end = std::min(generations_.size(), index + report.rank_runs(run)); index < end; ++index) {
        set_rank(index, report.rank_runs(run + 1), ground_node, now);
        if (generations_[index].rank > 0 && !is_generation_complete(index) &&
            mask_index < report.original_masks_size()) {
          generations_[index].missing_original_mask =
              make_low_mask(source_->layout.get_generation_size(index)) & ~report.original_masks(mask_index++);
        }
      }
    }
    for (; index < generations_.size(); ++index) set_rank(index, 0, ground_node, now);
  }
  if (has_moved) revocation_time_ = now;
  if (revocation_time_ == now) query_time_ = now;  // That query also starts one to the store.
  has_recent_progress_ = total_rank_ > previous_rank;
  if (has_recent_progress_) progress_time_ = query_time;
  // A link repairs a loss within its own round trip, which is a part of the query's.
  is_stalled_ =
      query_time - std::max(send_time_, progress_time_) >= std::max(2 * kUrgentQueryInterval, now - query_time);
  report_time_ = query_time;
  reporter_ = ground_node;
  if (!std::exchange(probed_addresses_, {}).empty()) queue_originals();
}

void OutgoingStream::confirm_all(NodeId ground_node, TimePoint now) {
  for (std::size_t index = 0; index < generations_.size(); ++index)
    set_rank(index, kMaxGenerationSymbols, ground_node, now);
}

bool OutgoingStream::needs_store_query(TimePoint store_query_time, TimePoint now) const {
  if (store_query_time < revocation_time_) return true;
  return is_first_pass_sent_ && queued_count_ == 0 && may_be_stored(store_query_time) &&
         is_overdue(last_deadline_, has_revoked_progress(), now, now);
}

void OutgoingStream::queue_repairs(TimePoint store_query_time, TimePoint now) {
  // The segment cannot complete before its queued symbols are sent, so waiting avoids duplicates at no cost. After a
  // revocation the loss is certain, and only the store's answer is awaited.
  const bool is_sent = is_first_pass_sent_ && queued_count_ == 0;
  if (is_sent ? may_be_stored(store_query_time) : store_query_time < revocation_time_.value_or(TimePoint::max()))
    return repeat_missing_header();
  // Recorded at the end, because each repair lengthens the timeout, and one report must repair a whole loss.
  std::size_t speculative_count = 0;
  for (std::size_t index = 0; index < generations_.size(); ++index) {
    const Generation& generation = generations_[index];
    const std::size_t size = source_->layout.get_generation_size(index);
    const bool is_path_lossy = context_.coding->expects_path_loss() || generation.is_repaired;
    const bool is_loss_expected = has_revoked_progress() || (is_path_lossy && generation.rank > 0);
    if (generation.rank == size || generation.queued_count > 0) continue;
    if (!is_overdue(generation.deadline, is_loss_expected, report_time_, now)) continue;
    if (!is_loss_expected) speculative_count += size - generation.rank;
    if (!generation.is_repaired && generation.first_pass_count > 0 && !has_revoked_progress()) {
      context_.coding->record_first_pass(size, generation.rank, generation.first_pass_count);
    }
    queue_deficit(index, BatchKind::Repair);
  }
  context_.repair_timeout.record_speculative_repair(tenant_, speculative_count, now);
}

// Sending a small file again costs less than waiting for a slow node, whose queue can hold the queries too.
void OutgoingStream::leave_slow_node(TimePoint now) {
  if (!is_express_ || !is_first_pass_sent_ || queued_count_ > 0 || has_revoked_progress()) return;
  first_query_time_ = first_query_time_.value_or(now);
  if (now < std::max(last_deadline_, *first_query_time_) + kSlowNodeTimeout ||
      !context_.steering.is_avoided(destination_, now) || get_confirmed_bytes() == source_->layout.content.length)
    return;
  destination_ = context_.steering.steer_address({static_cast<std::uint32_t>(source_->stream_id)}, is_express_, now);
  revocation_time_ = report_time_ = now;  // The answers to earlier queries no longer count.
}

// The ground can attribute no symbol without the header in row 0, and a slow first pass can last for minutes.
void OutgoingStream::repeat_missing_header() {
  const Generation& first = generations_.front();
  if (is_generation_complete(0) || total_rank_ == 0 || first.queued_count > 0 || first.is_repaired) return;
  if (report_time_ >= first.deadline + kHeaderTimeout) queue_rows(0, 0, /*row_mask=*/1, BatchKind::Repair);
}

void OutgoingStream::queue_returned_rows(const BatchHeader& header) {
  const BlockKey& block = header.block;
  const std::size_t index = block.generation_index;
  // A neighbor can forge the hop count that marks a batch as this satellite's own.
  if (index >= generations_.size() || is_generation_complete(index)) return;
  const std::size_t row_count =
      block.repair_seed == 0 ? source_->layout.get_generation_size(index) : kMaxGenerationSymbols;
  queue_rows(index, block.repair_seed, header.row_mask & make_low_mask(row_count), BatchKind::Repair);
}

bool OutgoingStream::is_overdue(TimePoint deadline, bool is_loss_expected, TimePoint query_time, TimePoint now) const {
  const RepairTimeout& timeout = context_.repair_timeout;
  if (is_stalled_ && may_repair_early(now) && queue_.get_original_count() == 0) return true;
  if (!has_recent_progress_ && timeout.is_overtaken(tenant_, deadline)) return true;
  const bool may_be_draining = has_recent_progress_ && deadline >= revocation_time_;
  return timeout.get_lateness(deadline, query_time) >=
         timeout.get_timeout(tenant_, now) * (may_be_draining ? kTimeoutsDespiteProgress : 1) +
             (is_loss_expected ? 0s : timeout.get_congestion_margin(tenant_, now));
}

void OutgoingStream::queue_deficit(std::size_t index, BatchKind kind) {
  const Generation& generation = generations_[index];
  const std::size_t size = source_->layout.get_generation_size(index);
  const DeficitRows rows = context_.coding->select_rows({.missing_count = size - generation.rank,
                                                         .is_whole = generation.rank == 0,
                                                         .missing_original_mask = generation.missing_original_mask,
                                                         .is_repair = kind == BatchKind::Repair,
                                                         .is_express = is_express_});
  queue_rows(index, 0, generation.rank == 0 ? make_low_mask(size) : rows.original_mask, kind);
  for (std::size_t mixture_count = rows.mixture_count; mixture_count > 0;) {
    const std::size_t count = std::min(mixture_count, kMaxGenerationSymbols);
    queue_rows(index, static_cast<std::uint16_t>(context_.random() | 1), make_low_mask(count),
               kind == BatchKind::Original ? BatchKind::Redundancy : kind);
    mixture_count -= count;
  }
}

void OutgoingStream::queue_rows(std::size_t index, std::uint16_t repair_seed, std::uint64_t row_mask, BatchKind kind) {
  if (row_mask == 0) return;
  const BlockKey block{source_->stream_id, static_cast<std::uint16_t>(index),
                       static_cast<std::uint8_t>(source_->layout.get_generation_size(index)), repair_seed};
  queued_count_ += static_cast<std::size_t>(std::popcount(row_mask));
  generations_[index].queued_count += std::popcount(row_mask);
  QueuedBatch batch{source_, kind, {.header = {.block = block, .row_mask = row_mask}}};
  if (repair_seed == 0 && index + 1 == generations_.size())
    batch.batch.header.padding_bytes = static_cast<std::uint16_t>(source_->layout.get_padding_bytes());
  // Behind a segment of originals, the repair would leave the rest of its own segment unstored for that much longer.
  const bool is_first = has_revoked_progress() || (index == 0 && kind == BatchKind::Repair && !is_first_pass_sent_);
  is_first ? queue_.prepend_batch(std::move(batch)) : queue_.append_batch(std::move(batch));
}

bool OutgoingStream::update_owner(NodeId ground_node, bool has_data) {
  const GroundAddress reporter{ground_node, /*is_node_id=*/true};
  // One station that cannot reach the owner must not move the stream, so that takes two consecutive reports.
  if (destination_.is_node_id && destination_ != reporter && !std::exchange(has_report_from_other_node_, true))
    return false;
  has_report_from_other_node_ = false;
  if (has_data || destination_.is_node_id) destination_ = reporter;
  return true;
}

void OutgoingStream::set_rank(std::size_t index, std::size_t rank, NodeId ground_node, TimePoint now) {
  Generation& generation = generations_[index];
  const std::size_t size = source_->layout.get_generation_size(index);
  rank = std::min(rank, size);
  if (rank < generation.rank) revocation_time_ = now;
  // After a repair, it is unknown which copy has arrived (Karn's algorithm).
  if (rank > generation.rank && !generation.is_repaired && generation.first_pass_count > 0) {
    if (ground_node == reporter_ && report_time_ > generation.deadline) {
      context_.repair_timeout.add_sample(generation.deadline, report_time_, now);
    }
    if (rank == size) context_.repair_timeout.record_arrival(generation.deadline);
    if (rank == size) context_.coding->record_first_pass(size, rank, generation.first_pass_count);
  }
  total_rank_ = total_rank_ - generation.rank + rank;
  generation.rank = static_cast<std::uint8_t>(rank);
  generation.missing_original_mask = 0;
}

bool OutgoingStream::may_repair_early(TimePoint now) const {
  return is_urgent_ && context_.repair_timeout.allows_early_repair(tenant_, now);
}

bool OutgoingStream::may_be_stored(TimePoint store_query_time) const {
  return (total_rank_ == 0 && store_query_time < last_deadline_) || store_query_time < revocation_time_;
}

Duration OutgoingStream::get_query_interval(TimePoint now) const {
  if (may_repair_early(now))
    return std::clamp((now - send_time_) / 4, is_express_ ? kUrgentExpressQueryInterval : kUrgentQueryInterval,
                      kMaxQueryInterval);
  const Duration lateness = now - last_deadline_;
  const Duration half_timeout = context_.repair_timeout.get_timeout(tenant_, now) / 2;
  const Duration interval = is_express_ ? std::min(half_timeout, kExpressQueryInterval) : half_timeout;
  return std::min(kMaxQueryInterval, lateness < 0s ? interval - lateness : std::max(interval, lateness / 4));
}

}  // namespace crossflow
