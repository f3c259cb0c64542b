#include "ground/catalog/file_rows.hpp"

#include <boost/json.hpp>

#include "base/core/field_parser.hpp"
#include "base/crypto/sha256.hpp"
#include "base/naming/product_metadata.hpp"
#include "base/naming/watch_origin.hpp"

namespace crossflow {
namespace {

constexpr std::string_view kOutcomeNames[] = {"release", "cancel", "unresolved", "lost"};

/// The rows of `files` that may lack their row of `releases`.
constexpr std::string_view kNewFiles = "files WHERE file_number > COALESCE((SELECT MAX(file_number) FROM releases), 0)";

/// `files` selects rows of that table, which are appended to their tenants' logs in the order of the column `order`.
std::string make_release_insertion(std::string_view files, std::string_view order) {
  return fmt::format(
      "INSERT INTO releases SELECT tenant,"
      " COALESCE((SELECT MAX(sequence) FROM releases WHERE releases.tenant = files.tenant), 0)"
      " + ROW_NUMBER() OVER (PARTITION BY tenant ORDER BY {}), file_number, release_time, size FROM {}",
      order, files);
}

std::string encode_metadata(const std::map<std::string, std::string>& metadata) {
  boost::json::object json;
  for (const auto& [key, value] : metadata) json.emplace(key, value);
  return boost::json::serialize(json);
}

Result<std::map<std::string, std::string>> parse_metadata(const std::string& text) {
  boost::json::error_code error;
  const boost::json::value json = boost::json::parse(text, error);
  if (!json.is_object()) return make_error(ErrorCode::Corrupt, "metadata is not a JSON object");
  std::map<std::string, std::string> metadata;
  for (const auto& [key, value] : json.get_object()) {
    if (!value.is_string()) return make_error(ErrorCode::Corrupt, "a metadata value is not a string");
    metadata.emplace(key, value.get_string());
  }
  return metadata;
}

Result<FileRow> parse_columns(const SqlRow& row) {
  FileRow file;
  LedgerRecord& record = file.record;
  record.key.file = {row[0].get_text(), row[1].get_text()};
  file.outcome = static_cast<FileOutcome>(std::ranges::find(kOutcomeNames, row[2].get_text()) - kOutcomeNames);
  record.store_index = row[3].get_unsigned();
  ASSIGN_OR_RETURN(record.key.manifest_hash, to_digest(row[4].get_bytes()));
  if (file.outcome == FileOutcome::Cancel) {
    record.cancellation = {.name = row[6].get_text(),
                           .size = row[7].get_unsigned(),
                           .satellite = row[9].get_text(),
                           .product = row[18].get_text(),
                           .accept_time = parse_stored_time(row[10].get_integer()),
                           .time = parse_stored_time(row[11].get_integer())};
    ASSIGN_OR_RETURN(record.cancellation.reason, parse_cancellation_reason(row[17].get_text()));
    return validate_file_key(record.key.file).map([&] { return file; });
  }
  file.lacks_original = row[15].get_integer() != 0;
  file.is_missing = file.lacks_original && row[19].is_null();
  for (std::string_view entries = row[19].get_text(); !entries.empty() && !entries.starts_with(',');) {
    FileCopy copy;
    take_number(entries, ' ', copy.store_index);
    copy.attempt_id = take_field(entries, ',');
    RETURN_IF_ERROR(validate_file_id(copy.attempt_id));
    if (file.copies.empty() || file.copies[0].attempt_id != copy.attempt_id) file.copies.push_back(std::move(copy));
  }
  record.attempt_id = row[5].get_text();
  RETURN_IF_ERROR(validate_file_id(record.attempt_id));
  ReleaseInfo& release = record.release.emplace(ReleaseInfo{.name = row[6].get_text(),
                                                            .size = row[7].get_unsigned(),
                                                            .satellite = row[9].get_text(),
                                                            .accept_time = parse_stored_time(row[10].get_integer()),
                                                            .release_time = parse_stored_time(row[11].get_integer()),
                                                            .signature = row[13].get_bytes(),
                                                            .certificate = row[14].get_bytes()});
  release.deadline = parse_stored_deadline(row[16].get_integer());
  ASSIGN_OR_RETURN(release.sha256, to_digest(row[8].get_bytes()));
  ASSIGN_OR_RETURN(release.metadata, parse_metadata(row[12].get_text()));
  RETURN_IF_ERROR(validate_record(record));
  return file;
}

}  // namespace

Result<FileRow> parse_file_row(const SqlRow& row) {
  Result<FileRow> file = parse_columns(row);
  if (file) return file;
  return make_error(ErrorCode::Corrupt, "the catalog's row of {:?} and {:?} is invalid: {}", row[0].get_text(),
                    row[1].get_text(), file.error().message);
}

std::string get_product_id(const LedgerRecord& record) {
  if (!record.release) return "";
  const auto entry = record.release->metadata.find(kProductIdKey);
  return entry != record.release->metadata.end() && validate_file_id(entry->second) ? entry->second : "";
}

Result<> validate_record(const LedgerRecord& record) {
  RETURN_IF_ERROR(validate_file_key(record.key.file));
  if (!record.release) return {};
  RETURN_IF_ERROR(validate_file_name(record.release->name));
  RETURN_IF_ERROR(validate_utf8("the satellite's name", record.release->satellite));
  if (record.release->satellite.find('\0') != std::string::npos)
    return make_error(ErrorCode::InvalidArgument, "the satellite's name contains NUL");
  for (const auto& [key, value] : record.release->metadata) {
    RETURN_IF_ERROR(validate_utf8("a metadata key", key));
    RETURN_IF_ERROR(validate_utf8("a metadata value", value));
  }
  return {};
}

std::size_t FileInsertions::add_file(const LedgerRecord& record, FileOutcome outcome, const FileOrigin& origin,
                                     bool needs_claim) {
  static const std::string kInsertion =
      "INSERT INTO files SELECT (SELECT COALESCE(MAX(file_number), 0) + 1 FROM files), $3, $4, $5, $6, $7, $8, $9, $10,"
      " $1, $2, $11, $12, $13, $14, $15, $16, $17, $18, $19, $20, $22 WHERE $21 = 0 OR EXISTS (SELECT 1"
      " FROM claims WHERE tenant = $1 AND file_id = $2 AND claim_number = $4 AND state <> 'revoked') ON CONFLICT DO "
      "NOTHING";
  const Cancellation& cancellation = record.cancellation;
  const ReleaseInfo cancelled{.name = cancellation.name,
                              .size = cancellation.size,
                              .satellite = cancellation.satellite,
                              .accept_time = cancellation.accept_time,
                              .release_time = cancellation.time};
  const ReleaseInfo& release = record.release ? *record.release : cancelled;
  has_imported_marker_ |= !needs_claim && release.metadata.contains(kCoveredNameKey);
  const auto [certificate, is_new] = certificate_ids_.try_emplace(release.certificate);
  if (is_new) {
    std::memcpy(&certificate->second, compute_sha256(release.certificate).data(), sizeof(certificate->second));
    statements_.push_back({"INSERT INTO certificates VALUES ($1, $2) ON CONFLICT DO NOTHING",
                           {certificate->second, release.certificate}});
  }
  statements_.push_back({kInsertion,
                         {record.key.file.tenant,
                          record.key.file.file_id,
                          record.store_index,
                          origin.claim_number,
                          origin.session_id,
                          origin.entry_number,
                          release.size,
                          encode_stored_time(release.accept_time),
                          encode_stored_time(release.release_time),
                          certificate->second,
                          kOutcomeNames[static_cast<std::size_t>(outcome)],
                          record.attempt_id,
                          release.name,
                          release.satellite,
                          record.release ? get_product_id(record) : cancellation.product,
                          encode_metadata(release.metadata),
                          record.key.manifest_hash,
                          release.sha256,
                          release.signature,
                          release.deadline ? encode_stored_time(*release.deadline) : -1,
                          needs_claim,
                          record.release ? "" : to_string(cancellation.reason)}});
  return statements_.size() - 1;
}

void FileInsertions::add_releases() {
  static const std::string kTenantInsertion =
      fmt::format("INSERT INTO tenants SELECT tenant FROM {} ON CONFLICT DO NOTHING", kNewFiles);
  static const std::string kReleaseInsertion = make_release_insertion(
      fmt::format(
          "{} AND outcome = 'release'"
          " AND NOT EXISTS (SELECT 1 FROM deferred_markers AS marker WHERE marker.file_number = files.file_number)",
          kNewFiles),
      "file_number");
  static const std::string kMarkerDeferral = fmt::format(
      "INSERT INTO deferred_markers SELECT file_number FROM {} AND outcome = 'release' AND metadata LIKE '%\"{}\":%'"
      " AND (SELECT is_recovered = 0 FROM catalog_state) ON CONFLICT DO NOTHING",
      kNewFiles, kCoveredNameKey);
  if (has_imported_marker_) statements_.push_back({kMarkerDeferral});
  statements_.insert(statements_.end(), {{kTenantInsertion}, {kReleaseInsertion}});
}

Statements make_deferred_marker_listing() {
  return {
      {make_release_insertion("files WHERE file_number IN (SELECT file_number FROM deferred_markers)"
                              " AND NOT EXISTS (SELECT 1 FROM releases WHERE releases.file_number = files.file_number)",
                              "claim_number, file_number")},
      {"DELETE FROM deferred_markers"}};
}

Statement make_product_cancellation(const FileKey& product, std::uint64_t session_id) {
  return {"INSERT INTO cancelled_products VALUES ($1, $2, $3) ON CONFLICT DO NOTHING",
          {product.tenant, product.file_id, session_id}};
}

Statement make_late_release_insertion(const FileKey& key) {
  return {
      "INSERT INTO releases SELECT tenant, (SELECT COALESCE(MAX(sequence), 0) + 1 FROM releases WHERE tenant = $1),"
      " file_number, release_time, size FROM files"
      " WHERE tenant = $1 AND file_id = $2 AND outcome <> 'lost' AND outcome = 'release' ON CONFLICT DO NOTHING",
      {key.tenant, key.file_id}};
}

}  // namespace crossflow
