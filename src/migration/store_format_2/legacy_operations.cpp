#include "migration/store_format_2/legacy_operations.hpp"

#include <nlohmann/json.hpp>
#include <sstream>

#include "base/core/field_parser.hpp"
#include "base/core/timestamp.hpp"
#include "base/crypto/sha256.hpp"
#include "ground/catalog/file_rows.hpp"
#include "ground/catalog/journal.hpp"
#include "ground/delivery/delivery_table.hpp"
#include "ground/queries/entitlement_groups.hpp"
#include "ground/store/products.hpp"

namespace crossflow {
namespace {

using Json = nlohmann::json;
using OptionalText = std::optional<std::string>;

/// In a .finished record, this and the content's hash follow the location of a copy.
constexpr std::string_view kCopiedHashPrefix = "\ncopied sha256 ";

Statement make_document_insertion(const std::string& name, const std::string& body) {
  return {"INSERT INTO documents VALUES ($1, $2) ON CONFLICT DO NOTHING", {name, as_byte_view(body)}};
}

/// Returns the sums that `usage` reported for one day: for each slot the larger of the shared record's and the groups'.
Result<DaySlots> read_entitlements(const LegacyStore& store, const std::string& date,
                                   const std::set<std::string>& group_names) {
  EntitlementGroups groups;
  std::string damaged_key;
  for (auto name = group_names.lower_bound(date); name != group_names.end() && name->starts_with(date); ++name) {
    ASSIGN_OR_RETURN(const auto text, store.read_record("entitlement-groups/" + *name));
    if (!groups.add_record(name->substr(0, name->rfind('.')), text.value_or("")))
      damaged_key = "entitlement-groups/" + *name;
  }
  DaySlots slots = groups.sum_groups();
  ASSIGN_OR_RETURN(const auto text, store.read_record("entitlements/" + date));
  for (std::string_view lines = text ? *text : std::string_view(); !lines.empty();) {
    std::string_view line = take_field(lines, '\n');
    if (EntitlementSlot slot; slot.take_fields(line) && validate_tenant_name(line)) {
      EntitlementSlot& largest_slot = slots[{std::string(line), slot.first_s / kEntitlementSlotSeconds}];
      largest_slot = std::max(largest_slot, slot);
    } else {
      damaged_key = "entitlements/" + date;
    }
  }
  if (damaged_key.empty() || store.get_record().is_adopted) return slots;
  return store.make_refusal(fmt::format("its record .crossflow/{} is damaged", damaged_key));
}

/// The columns of `deliveries` that depend on the old records.
struct Delivery {
  const char* state = nullptr;  ///< Null if the file needs no row.
  const char* queue = nullptr;
  std::int64_t repetition_count = 0;
  DeliveryCopy copy;
  OptionalText location;
  bool is_member = false;  ///< Its product's records list it as delivered.
};

struct ProductProgress {
  explicit ProductProgress(const std::string& text) {
    std::istringstream(text) >> file_count >> arrival_count >> last_release_time >> event;
  }

  std::uint64_t file_count = 0;
  std::uint64_t arrival_count = 0;
  std::int64_t last_release_time = 0;
  std::string event;
};

/// A delivery leaves the records deliveries/TENANT/FILE_ID.staging, .copy, .published and .finished, in that order.
/// They expire with the content, once the tenant's cursor has passed the release.
class DeliveryReader final : public DeliveryConverter {
 public:
  DeliveryReader(std::span<const LegacyStore> stores, std::string tenant, StatementSink add_statement)
      : stores_(stores), tenant_(std::move(tenant)), add_statement_(std::move(add_statement)) {}

  Result<> add_files(std::span<const LegacyFile> files) override {
    RETURN_IF_ERROR(load_names(files));
    std::vector<Delivery> deliveries(files.size());
    RETURN_IF_ERROR(store_.read_in_parallel(files.size(), [&](std::size_t index) {
      return files[index].sequence == 0 ? Result<>() : read_delivery(files[index], deliveries[index]);
    }));
    for (std::size_t index = 0; index < files.size(); ++index) {
      const LegacyFile& file = files[index];
      last_sequence_ = std::max(last_sequence_, file.sequence);
      if (deliveries[index].state != nullptr) RETURN_IF_ERROR(add_statement_(make_insertion(file, deliveries[index])));
      if (file.record.release) RETURN_IF_ERROR(add_to_product(*file.record.release, deliveries[index]));
    }
    return {};
  }

  Result<> finish_conversion() override {
    RETURN_IF_ERROR(products_.visit_batches("", std::bind_front(&DeliveryReader::convert_products, this)));
    if (!start_time_ && !is_refused_) return {};
    const auto queued_sequence = positions_.empty() ? std::nullopt : std::optional(last_sequence_);
    return add_statement_(
        {"INSERT INTO delivery_tenants (tenant, start_time, start_sequence, queued_sequence)"
         " VALUES ($1, $2, $3, $3) ON CONFLICT DO NOTHING",
         {tenant_, start_time_ ? std::optional(encode_stored_time(*start_time_)) : std::nullopt, queued_sequence}});
  }

  Result<> index_records() {
    ASSIGN_OR_RETURN(all_names_, store_.index_entries("deliveries/" + tenant_));
    ASSIGN_OR_RETURN(all_retried_ids_, store_.index_entries("delivery-retries/" + tenant_));
    ASSIGN_OR_RETURN(expired_products_, store_.index_entries("delivery-products/" + tenant_));
    return {};
  }

  Result<> read_position(const legacy_log::Index& log_index) {
    ASSIGN_OR_RETURN(const auto refusal, store_.read_record("delivery-refusals/" + tenant_));
    is_refused_ = refusal.has_value();
    ASSIGN_OR_RETURN(const auto start, store_.read_record("delivery-starts/" + tenant_));
    ASSIGN_OR_RETURN(OptionalText cursor, store_.read_record("delivery-cursors/" + tenant_));
    // Version 0.3.0 keeps the exact form elsewhere, unless an earlier version has written it here since.
    if (!cursor || cursor->find(R"("checksum":)") == std::string::npos) {
      ASSIGN_OR_RETURN(const auto exact_cursor, store_.read_record("delivery-cursors/.exact/" + tenant_));
      if (exact_cursor) cursor = exact_cursor;
    }
    ASSIGN_OR_RETURN(const auto marker, store_.read_record(fmt::format("log-chains/{}/delivery-marker", tenant_)));
    const Result<WallTime> start_time = start ? parse_timestamp(*start) : WallTime();
    const auto positions = parse_legacy_cursor(cursor.value_or("").empty() ? "{}" : *cursor, tenant_, log_index);
    const bool is_cursor_lost = !cursor && marker == fmt::format("{:016x}\n", store_.get_record().identity.id);
    if ((!start_time || !positions || is_cursor_lost) && !store_.get_record().is_adopted) {
      return store_.make_refusal(fmt::format("its record .crossflow/delivery-{}/{} is missing or damaged",
                                             start_time ? "cursors" : "starts", tenant_));
    }
    if (positions) positions_ = *positions;
    if (start || cursor) start_time_ = start_time.value_or(WallTime());
    // The backup of a running store can have a cursor that is newer than its retry queue.
    const StoreIdentity& identity = store_.get_record().identity;
    may_lack_retries_ =
        store_.get_record().is_adopted || (identity.generation > 0 && marker != fmt::format("{:016x}\n", identity.id));
    return {};
  }

 private:
  Result<> load_names(std::span<const LegacyFile> files) {
    names_.clear();
    retried_ids_.clear();
    std::set<std::string> ids;
    for (const LegacyFile& file : files) {
      const std::string& file_id = file.record.key.file.file_id;
      ids.insert({file_id, get_product_id(file.record)});
      ASSIGN_OR_RETURN(const auto retry, all_retried_ids_.find_value(file_id));
      if (retry) retried_ids_.insert(file_id);
    }
    for (const std::string& id : ids) {
      ASSIGN_OR_RETURN(const auto entries, all_names_.read_entries(id + "."));
      for (const auto& [name, value] : entries) names_.insert(name);
    }
    return {};
  }

  Result<OptionalText> read_record(const std::string& id, const std::string& kind) const {
    if (!names_.contains(id + "." + kind.substr(0, kind.find('/')))) return std::nullopt;
    return store_.read_record(fmt::format("deliveries/{}/{}.{}", tenant_, id, kind));
  }

  /// Returns nullopt for a damaged record, and for a copy of other content, as from before a restore.
  static std::optional<DeliveryCopy> parse_copy(std::string_view text, const std::string& sha256) {
    try {
      const Json json = Json::parse(text);
      const DeliveryCopy copy{json.at("destination"), json.at("path"), json.at("handle")};
      const bool is_inside = !copy.path.starts_with('/') && ("/" + copy.path + "/").find("/../") == std::string::npos;
      if (is_inside && json.value("sha256", sha256) == sha256) return copy;
    } catch (const Json::exception&) {
      return std::nullopt;
    }
    return std::nullopt;
  }

  /// Returns the copy record that may be published. One that the destination has refused has a successor.
  Result<OptionalText> read_selected_copy(const std::string& file_id) const {
    ASSIGN_OR_RETURN(OptionalText text, read_record(file_id, "copy"));
    while (text) {
      const std::string kind = "successors/" + to_hex(compute_sha256(as_byte_view(*text)));
      ASSIGN_OR_RETURN(const auto refusal, read_record(file_id, kind + ".refused"));
      if (refusal != text) break;
      ASSIGN_OR_RETURN(text, read_record(file_id, kind));
    }
    return text;
  }

  Result<> read_delivery(const LegacyFile& file, Delivery& delivery) const {
    const LedgerRecord& record = file.record;
    const std::string& file_id = record.key.file.file_id;
    const std::string sha256 = to_hex(record.release->sha256);
    ASSIGN_OR_RETURN(const auto repetitions, read_record(file_id, "repetitions"));
    delivery.repetition_count = std::ranges::count(repetitions.value_or(""), '/');
    if (const std::optional<Product> product = find_product(*record.release)) {
      ASSIGN_OR_RETURN(const auto member, read_record(product->id, "members/" + file_id));
      delivery.is_member = member.has_value();
      if (member) delivery.location = member->substr(0, member->rfind('\n'));
    }
    ASSIGN_OR_RETURN(const auto finished, read_record(file_id, "finished"));
    if (finished) {
      const std::size_t offset = finished->rfind(kCopiedHashPrefix);
      const bool has_hash = offset != std::string::npos;
      if (has_hash && finished->substr(offset + kCopiedHashPrefix.size()) != sha256) {
        delivery = {"waiting", "new", delivery.repetition_count + 1};
        return {};
      }
      const std::string& location = delivery.location.emplace(finished->substr(0, offset));
      // Only a copy permits the removal. Earlier versions recorded it like the announcement of the store's own file.
      const bool is_copied =
          has_hash || (location.ends_with("/" + record.release->name) && !location.ends_with("/" + record.path));
      delivery.state = "finished";
      delivery.queue = is_copied ? "removal" : nullptr;
      return {};
    }
    ASSIGN_OR_RETURN(const auto retry, retried_ids_.contains(file_id)
                                           ? store_.read_record(fmt::format("delivery-retries/{}/{}", tenant_, file_id))
                                           : std::nullopt);
    ASSIGN_OR_RETURN(const bool is_due, is_delivery_due(file, retry, repetitions.has_value()));
    if (!is_due) {
      // Without a position, the catalog would queue a release that has no row.
      if (delivery.is_member || (positions_.empty() && (retry || is_format_1_release(record)) && is_selected(record)))
        delivery.state = delivery.is_member ? "finished" : "abandoned";
      return {};
    }
    delivery.state = "waiting";
    delivery.queue = retry ? "retry" : "new";
    ASSIGN_OR_RETURN(const auto selected, read_selected_copy(file_id));
    ASSIGN_OR_RETURN(const auto published, read_record(file_id, "published"));
    ASSIGN_OR_RETURN(const auto staging, read_record(file_id, "staging"));
    if (const auto copy = parse_copy(selected.value_or(""), sha256)) {
      delivery.copy = *copy;
      delivery.state = published == copy->get_location() ? "published" : "staged";
    } else if (staging) {
      delivery.copy = parse_copy(staging->substr(0, staging->find('\n')), sha256).value_or(DeliveryCopy());
    }
    // Otherwise the first run's --since decides.
    if (positions_.empty() && !retry && !repetitions && delivery.copy.destination.empty()) delivery.state = nullptr;
    return {};
  }

  [[nodiscard]] bool is_selected(const LedgerRecord& record) const {
    return record.release->release_time >= start_time_.value_or(WallTime());
  }

  /// For a release without a .finished record.
  Result<bool> is_delivery_due(const LegacyFile& file, const OptionalText& retry, bool is_repeated) const {
    const LedgerRecord& record = file.record;
    const auto has_line = [&](const char* line) { return retry && retry->find(line) != std::string::npos; };
    if (has_line("/finished/\n")) return false;
    const auto position = positions_.find(record.store_index);
    const bool has_position = position != positions_.end() && file.log_entry;
    const bool is_passed = has_position && position->second.has_passed(*file.log_entry);
    const bool is_format_1 = is_format_1_release(record);
    // Its tenant may have taken the file, or it may have been delivered and removed.
    bool needs_content = is_format_1 || has_line("/unconfirmed/\n");
    if (!retry && is_passed) {
      // A version before 0.3.0 passed a release of format 1 if another store had its attempt ID.
      const bool may_be_omitted = may_lack_retries_ || (is_format_1 && stores_.size() > 1);
      if (!is_repeated && (!may_be_omitted || !is_selected(record))) return false;
      needs_content = true;
    } else if (!retry && !has_position) {
      if (!is_selected(record) && !is_repeated && !names_.contains(record.key.file.file_id + ".copy")) return false;
      needs_content |= !positions_.empty() && !file.log_entry;
    }
    if (!needs_content || file.state == LegacyState::Unresolved) return true;
    BlobStore& blobs = stores_[record.store_index].get_blobs();
    const auto content =
        blobs.open_release(blobs.get_release_path({record.key.file, record.attempt_id}, record.release->name));
    return content || content.error().code != ErrorCode::NotFound;  // The delivery reports any other error.
  }

  Statement make_insertion(const LegacyFile& file, const Delivery& delivery) const {
    const LedgerRecord& record = file.record;
    const bool is_finished = delivery.state == std::string_view("finished");
    const auto size_class =
        std::ranges::lower_bound(kSizeClassLimits, static_cast<std::int64_t>(record.release->size)) - kSizeClassLimits;
    return {
        "INSERT INTO deliveries (tenant, sequence, file_id, product, store_id, size_class, queue, ready_time, state,"
        " repetition_count, destination, path, handle, location)"
        " VALUES ($1, $2, $3, $4, $5, $6, $7, $8, $9, $10, $11, $12, $13, $14) ON CONFLICT DO NOTHING",
        {tenant_, file.sequence, record.key.file.file_id, get_product_id(record), record.store_index,
         is_finished ? 0 : size_class, delivery.queue != nullptr ? SqlValue(delivery.queue) : SqlValue(),
         is_finished ? encode_stored_time(record.release->release_time) : 0, delivery.state, delivery.repetition_count,
         delivery.copy.destination, delivery.copy.path, delivery.copy.handle, delivery.location}};
  }

  Result<> add_to_product(const ReleaseInfo& release, const Delivery& delivery) {
    const std::optional<Product> product = find_product(release);
    if (!product) return {};
    ASSIGN_OR_RETURN(const auto expiry, expired_products_.find_value(product->id));
    const bool is_complete = expiry || names_.contains(product->id + ".completed");
    if (!delivery.is_member && !is_complete) return {};
    const char* const open_event = names_.contains(product->id + ".incomplete") ? "incomplete" : "none";
    ASSIGN_OR_RETURN(const auto text, products_.find_value(product->id));
    const ProductProgress progress(text.value_or(""));
    return products_.set_value(
        product->id, fmt::format("{} {} {} {}", std::max<std::uint64_t>(progress.file_count, product->file_count),
                                 progress.arrival_count + 1,
                                 std::max(progress.last_release_time, encode_stored_time(release.release_time)),
                                 is_complete ? "completed" : open_event));
  }

  Result<> convert_products(std::span<const TemporaryMap::Entry> products) const {
    for (const auto& [id, text] : products) {
      const ProductProgress progress(text);
      RETURN_IF_ERROR(
          add_statement_({"INSERT INTO delivery_products (tenant, product, file_count, arrival_count, checked_count,"
                          " last_release_time, event) VALUES ($1, $2, $3, $4, 0, $5, $6) ON CONFLICT DO NOTHING",
                          {tenant_, id, std::min<std::uint64_t>(progress.file_count, INT64_MAX), progress.arrival_count,
                           progress.last_release_time, progress.event}}));
    }
    return {};
  }

  const std::span<const LegacyStore> stores_;
  const LegacyStore& store_ = stores_[0];
  const std::string tenant_;
  const StatementSink add_statement_;
  TemporaryMap all_names_;
  TemporaryMap all_retried_ids_;
  TemporaryMap expired_products_;
  TemporaryMap products_;  // From a product's ID to the text of its ProductProgress.
  std::int64_t last_sequence_ = 0;
  std::set<std::string> names_;  // These two cover the current batch.
  std::set<std::string> retried_ids_;
  LegacyPositions positions_;
  std::optional<WallTime> start_time_;
  bool is_refused_ = false;
  bool may_lack_retries_ = false;
};

}  // namespace

Result<> convert_fleet_records(const LegacyStore& first_store, const StatementSink& add_statement) {
  for (const char* area : {"commands", "delivery-mounts"}) {
    ASSIGN_OR_RETURN(const auto keys, first_store.list_records(area));
    for (const std::string& key : keys) {
      ASSIGN_OR_RETURN(const auto text, first_store.read_record(key));
      if (text) RETURN_IF_ERROR(add_statement(make_document_insertion(key, *text)));
    }
  }
  ASSIGN_OR_RETURN(const auto dates, first_store.list_entries("entitlements"));
  ASSIGN_OR_RETURN(const auto group_names, first_store.list_entries("entitlement-groups"));
  for (const std::string& date : dates) {
    ASSIGN_OR_RETURN(const DaySlots slots, read_entitlements(first_store, date, group_names));
    std::map<std::uint32_t, std::string> lines;  // By slot number.
    for (const auto& [key, slot] : slots) lines[key.second] += slot.format_line(key.first);
    // A group without satellites adds to those of the upgraded nodes.
    for (const auto& [slot_number, text] : lines) {
      RETURN_IF_ERROR(
          add_statement({"INSERT INTO entitlements VALUES ($1, 'migration', 0, $2, 0) ON CONFLICT DO NOTHING",
                         {slot_number, "satellites \n" + text}}));
    }
  }
  return {};
}

Result<std::set<std::string>> list_delivery_tenants(const LegacyStore& first_store) {
  ASSIGN_OR_RETURN(auto tenants, first_store.list_entries("delivery-starts"));
  ASSIGN_OR_RETURN(auto refused_tenants, first_store.list_entries("delivery-refusals"));
  tenants.merge(refused_tenants);
  std::erase_if(tenants, [](const std::string& name) { return !validate_tenant_name(name); });
  return tenants;
}

Result<std::unique_ptr<DeliveryConverter>> start_delivery_conversion(std::span<const LegacyStore> stores,
                                                                     const std::string& tenant,
                                                                     const legacy_log::Index& log_index,
                                                                     StatementSink add_statement) {
  auto reader = std::make_unique<DeliveryReader>(stores, tenant, std::move(add_statement));
  RETURN_IF_ERROR(reader->index_records());
  RETURN_IF_ERROR(reader->read_position(log_index));
  return reader;
}

Result<legacy_log::Index> read_log_summaries(std::span<const LegacyStore> stores, const std::string& tenant) {
  legacy_log::Index log_index;
  for (std::size_t index = 0; index < stores.size(); ++index) {
    ASSIGN_OR_RETURN(const auto names, stores[index].list_entries("log-chains/" + tenant));
    for (const std::string& name : names) {
      if (!name.starts_with("summary-")) continue;
      ASSIGN_OR_RETURN(const auto text, stores[index].read_record(fmt::format("log-chains/{}/{}", tenant, name)));
      (*log_index.mutable_summaries())[fmt::format("{}/{}", index, name)] = text.value_or("");
    }
  }
  return log_index;
}

Result<> LogIndexWriter::add_files(std::span<const LegacyFile> files) {
  for (const LegacyFile& file : files) {
    if (file.sequence == 0 || !file.log_entry) continue;
    const auto [page_number, offset] = std::div(file.sequence - 1, kLegacyIndexPageSize);
    page_count_ = std::max(page_count_, page_number + 1);
    RETURN_IF_ERROR(entries_.set_value(fmt::format("{} {:06}", page_number, offset),
                                       fmt::format("{} {} {}", file.log_entry->number, file.record.store_index,
                                                   get_chain_name(file.log_entry->chain))));
  }
  return {};
}

Result<> LogIndexWriter::write_records(BlobStore& first_store, const std::string& tenant, legacy_log::Index index) {
  if (page_count_ == 0) return {};
  for (const std::string& area : {std::string("log"), "log/" + tenant}) RETURN_IF_ERROR(first_store.create_area(area));
  for (std::int64_t page_number = 0; page_number < page_count_; ++page_number) {
    legacy_log::Page page;
    std::map<std::string, int, std::less<>> chain_indices;
    const auto add_entries = [&](std::span<const TemporaryMap::Entry> entries) {
      for (const auto& [key, value] : entries) {
        const int offset = std::stoi(key.substr(key.find(' ')));
        page.mutable_chain_indices()->Resize(offset + 1, 0);
        page.mutable_entry_numbers()->Resize(offset + 1, 0);
        std::string_view fields = value;
        take_number(fields, ' ', page.mutable_entry_numbers()->at(offset));
        const auto [chain, is_new] = chain_indices.try_emplace(std::string(fields), page.chains_size());
        page.set_chain_indices(offset, chain->second);
        if (std::uint32_t store_index = 0; is_new && take_number(fields, ' ', store_index)) {
          legacy_log::Page::Chain& new_chain = *page.add_chains();
          new_chain.set_store_index(store_index);
          new_chain.set_name(std::string(fields));
        }
      }
      return Result<>();
    };
    RETURN_IF_ERROR(entries_.visit_batches(fmt::format("{} ", page_number), add_entries));
    RETURN_IF_ERROR(first_store.replace_record(get_legacy_page_key(tenant, page_number), encode_checked_record(page)));
  }
  index.set_page_count(page_count_);
  return first_store.replace_record(get_legacy_index_key(tenant), encode_checked_record(index));
}

}  // namespace crossflow
