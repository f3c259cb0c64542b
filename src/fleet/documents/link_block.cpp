#include "fleet/documents/link_block.hpp"

#include <google/protobuf/io/coded_stream.h>

#include <algorithm>
#include <cmath>
#include <map>

#include "base/crypto/certificate_subject.hpp"
#include "base/crypto/sha256.hpp"
#include "fleet/channel/fleet_messages.hpp"
#include "fleet/documents/signed_document.hpp"

namespace crossflow {
namespace {

/// Covers the signature, the protobuf framing and the last entry of a block.
constexpr std::size_t kChunkOverheadBytes = 320;
constexpr std::size_t kMaxPlanIdBytes = 24;

class BlockEncoder {
 public:
  explicit BlockEncoder(std::size_t block_bytes) : block_bytes_(block_bytes) {}

  void add_node_name(const std::string& name) {
    if (size_ >= block_bytes_) finish_block();
    block_.add_new_node_names(name);
    size_ += 2 + name.size();
  }

  void add_certificate(const std::string& name, ByteView certificate) {
    fleet::StationCertificate entry;
    entry.set_name(name);
    entry.set_certificate(to_field(certificate));
    const std::size_t entry_bytes = 3 + entry.ByteSizeLong();
    if (size_ + entry_bytes > block_bytes_) finish_block();
    size_ += entry_bytes;
    *block_.add_station_certificates() = std::move(entry);
  }

  /// Links are added in the order of their start times.
  void add_link(const PlannedLink& link) {
    if (size_ >= block_bytes_) finish_block();
    const auto& [a, b] = link.ends;
    const auto [rate_pair, is_new] =
        rate_pair_indexes_.try_emplace({a.send_rate, b.send_rate}, block_.rates_size() / 2);
    if (is_new) {
      block_.add_rates(a.send_rate);
      block_.add_rates(b.send_rate);
      size_ += 2 * sizeof(float);
    }
    add_cell(*block_.mutable_node_a(), a.node_index);
    add_cell(*block_.mutable_port_a(), a.port);
    add_cell(*block_.mutable_node_b(), b.node_index);
    add_cell(*block_.mutable_port_b(), b.port);
    add_cell(*block_.mutable_start_delta_ms(), link.start_ms - std::exchange(previous_start_ms_, link.start_ms));
    add_cell(*block_.mutable_duration_ms(), link.end_ms - link.start_ms);
    add_cell(*block_.mutable_rate_pair_index(), rate_pair->second);
  }

  std::vector<std::string> take_blocks() {
    finish_block();
    return std::move(blocks_);
  }

 private:
  template <typename Integer>
  void add_cell(google::protobuf::RepeatedField<Integer>& column, Integer value) {
    column.Add(value);
    size_ += google::protobuf::io::CodedOutputStream::VarintSize64(value);
  }

  void finish_block() {
    blocks_.push_back(block_.SerializeAsString());
    block_.Clear();
    rate_pair_indexes_.clear();
    previous_start_ms_ = 0;
    size_ = 0;
  }

  std::size_t block_bytes_;
  std::vector<std::string> blocks_;
  fleet::LinkBlock block_;
  std::map<std::pair<float, float>, std::uint32_t> rate_pair_indexes_;
  std::uint64_t previous_start_ms_ = 0;
  std::size_t size_ = 0;
};

Result<> validate_node_name(std::string_view name, std::size_t node_index) {
  if (node_index >= kMaxPlanNodeCount)
    return make_error(ErrorCode::InvalidArgument, "a plan has at most {} nodes", kMaxPlanNodeCount);
  return check_subject_name(name);
}

Result<> validate_station_count(const StationCertificates& certificates) {
  if (certificates.size() <= kMaxPlanStationCount) return {};
  return make_error(ErrorCode::InvalidArgument, "a plan has at most {} stations", kMaxPlanStationCount);
}

bool has_consistent_columns(const fleet::LinkBlock& block) {
  const int sizes[] = {block.port_a_size(),         block.node_b_size(),      block.port_b_size(),
                       block.start_delta_ms_size(), block.duration_ms_size(), block.rate_pair_index_size()};
  return std::ranges::all_of(sizes, [&](int size) { return size == block.node_a_size(); }) &&
         std::ranges::all_of(block.rate_pair_index(),
                             [&](std::uint32_t index) { return std::cmp_less(index, block.rates_size() / 2); });
}

}  // namespace

Result<> validate_link(const PlannedLink& link, std::size_t node_count) {
  if (link.start_ms >= link.end_ms || link.end_ms > kMaxPlanTimeMs) {
    return make_error(ErrorCode::InvalidArgument,
                      "a link from {} to {} ms (Unix time) must end after its start and before the year 2200",
                      link.start_ms, link.end_ms);
  }
  for (const PlannedLink::End& end : link.ends) {
    if (end.node_index >= node_count || !std::isfinite(end.send_rate) || end.send_rate < 0 ||
        link.ends[0].send_rate + link.ends[1].send_rate == 0) {
      return make_error(ErrorCode::InvalidArgument,
                        "a link has node index {} and rate {}, expected an index below {} and a positive rate",
                        end.node_index, end.send_rate, node_count);
    }
  }
  return {};
}

Result<> validate_contact_count(std::string_view node_name, std::size_t contact_count) {
  if (contact_count <= ContactExtractor::kMaxContactCount) return {};
  return make_error(ErrorCode::InvalidArgument, "node {} has more than {} contacts; publish a shorter plan", node_name,
                    ContactExtractor::kMaxContactCount);
}

Result<> validate_plan(const FleetPlan& plan) {
  RETURN_IF_ERROR(validate_station_count(plan.station_certificates));
  for (std::size_t index = 0; index < plan.node_names.size(); ++index)
    RETURN_IF_ERROR(validate_node_name(plan.node_names[index], index));
  std::vector<std::size_t> contact_counts(plan.node_names.size());
  for (const PlannedLink& link : plan.links) {
    RETURN_IF_ERROR(validate_link(link, plan.node_names.size()));
    for (const PlannedLink::End& end : link.ends)
      RETURN_IF_ERROR(validate_contact_count(plan.node_names[end.node_index], ++contact_counts[end.node_index]));
  }
  return {};
}

std::size_t get_block_bytes(const Credentials& signer, std::size_t ancestor_count) {
  return kMaxPlanChunkBytes - kChunkOverheadBytes - signer.get_certificate().size() - ancestor_count * kMaxPlanIdBytes;
}

std::vector<std::string> encode_link_blocks(std::span<const std::string> new_node_names, std::vector<PlannedLink> links,
                                            std::size_t block_bytes, const StationCertificates& certificates) {
  BlockEncoder encoder(block_bytes);
  for (const auto& [name, certificate] : certificates) encoder.add_certificate(name, certificate);
  for (const std::string& name : new_node_names) encoder.add_node_name(name);
  std::ranges::sort(links, {}, &PlannedLink::start_ms);
  for (const PlannedLink& link : links) encoder.add_link(link);
  return encoder.take_blocks();
}

Result<std::vector<PlannedLink>> decode_link_block(ByteView encoded_block, std::vector<std::string>& node_names,
                                                   StationCertificates& certificates) {
  ASSIGN_OR_RETURN(const auto block, fleet::decode_message<fleet::LinkBlock>(encoded_block));
  if (!has_consistent_columns(block))
    return make_error(ErrorCode::InvalidArgument, "the columns of a link block are inconsistent");
  for (const std::string& name : block.new_node_names()) {
    RETURN_IF_ERROR(validate_node_name(name, node_names.size()));
    node_names.push_back(name);
  }
  for (const fleet::StationCertificate& entry : block.station_certificates())
    certificates[entry.name()] = to_bytes(as_byte_view(entry.certificate()));
  RETURN_IF_ERROR(validate_station_count(certificates));
  std::vector<PlannedLink> links;
  std::uint64_t start_ms = 0;
  for (int row = 0; row < block.node_a_size(); ++row) {
    start_ms += block.start_delta_ms(row);
    const int rate_index = 2 * static_cast<int>(block.rate_pair_index(row));
    const PlannedLink::End a{block.node_a(row), block.port_a(row), block.rates(rate_index)};
    const PlannedLink::End b{block.node_b(row), block.port_b(row), block.rates(rate_index + 1)};
    links.push_back({start_ms, start_ms + block.duration_ms(row), {a, b}});
  }
  return links;
}

Result<SignedPlan> sign_link_blocks(const Credentials& signer, LinkBlocks blocks, std::span<const PlanId> ancestors,
                                    std::uint64_t version) {
  const std::size_t removal_count = blocks.removals.size();
  std::vector<std::string> contents = std::move(blocks.removals);
  std::ranges::move(blocks.additions, std::back_inserter(contents));
  fleet::DocumentBody body;
  fleet::PlanChunk& chunk = *body.mutable_plan_chunk();
  for (const PlanId& ancestor : ancestors) write_plan_id(ancestor, *chunk.add_ancestors());
  Sha256 hash;
  hash.update(signer.get_certificate());  // All chunks of one PlanId then have one signer.
  hash.update(encode_protobuf(chunk));
  for (const std::string& block : contents) hash.update(as_byte_view(block));

  const std::size_t first_index = ancestors.empty() ? 0 : ancestors.back().chunk_count;
  SignedPlan plan{
      {version, compute_short_hash(hash.finish()), static_cast<std::uint32_t>(first_index + contents.size())}};
  write_plan_id(plan.id, *chunk.mutable_plan());
  RETURN_IF_ERROR(read_plan_id(chunk.plan()));
  for (std::string& block : contents) {
    chunk.set_index(static_cast<std::uint32_t>(first_index + plan.chunks.size()));
    chunk.set_is_removal(plan.chunks.size() < removal_count);
    chunk.set_links(std::exchange(block, {}));
    plan.chunks.push_back(sign_document(signer, body));
  }
  return plan;
}

}  // namespace crossflow
