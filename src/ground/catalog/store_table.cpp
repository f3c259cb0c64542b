#include "ground/catalog/store_table.hpp"

namespace crossflow {
namespace {

class UnopenedStore final : public BlobStore {
 public:
  UnopenedStore(std::string location, std::string reason)
      : location_(std::move(location)), error_(Error{ErrorCode::Unavailable, std::move(reason)}) {}

  [[nodiscard]] std::string get_location() const override { return location_; }
  [[nodiscard]] bool is_remote() const override { return false; }
  [[nodiscard]] std::size_t get_max_caller_count() const override { return 1; }
  // NOLINTBEGIN(readability-named-parameter)
  [[nodiscard]] std::string get_release_path(const Attempt&, const std::string&) const override { return {}; }
  Result<> create_store() override { return error_; }
  Result<std::string> read_copy_id() override { return error_; }
  Result<> create_record(const std::string&, std::string_view) override { return error_; }
  Result<> replace_record(const std::string&, std::string_view) override { return error_; }
  Result<std::optional<std::string>> read_record(const std::string&) override { return error_; }
  Result<std::vector<std::string>> list_entries(const std::string&) override { return error_; }
  Result<> remove_record(const std::string&) override { return error_; }
  Result<> probe_write_access(std::uint64_t) override { return error_; }
  BatchResults stage_blobs(std::span<Blob* const> blobs) override {
    return run_in_parallel(blobs.size(), [this](std::size_t) { return error_; }, 1);
  }
  Result<> store_copies(std::span<Blob>) override { return error_; }
  Result<std::unique_ptr<File>> open_upload(const Attempt&) override { return error_; }
  Result<> remove_blob(const Attempt&) override { return error_; }
  Result<std::string> start_upload(const Attempt&, std::uint64_t, std::uint64_t) override { return error_; }
  Result<StoredSegment> write_segment(const Upload&, const StagedFile&, std::uint32_t, const Digest&,
                                      ContentPieces) override {
    return error_;
  }
  Result<std::unique_ptr<File>> complete_upload(const Upload&, const StagedFile&, const StoredSegments&) override {
    return error_;
  }
  Result<bool> remove_upload(const Attempt&, bool) override { return error_; }
  Result<std::unique_ptr<File>> open_release(const std::string&) override { return error_; }
  Result<> remove_release(const Attempt&) override { return error_; }
  Result<std::vector<std::string>> list_releases(const std::string&) override { return error_; }
  // NOLINTEND(readability-named-parameter)

 private:
  const std::string location_;
  const tl::unexpected<Error> error_;
};

}  // namespace

StoreTable::StoreTable(std::span<const CatalogLocation> configured_locations, Opener open_location)
    : open_location_(std::move(open_location)),
      configured_count_(configured_locations.size()),
      locations_(configured_locations.begin(), configured_locations.end()),
      size_(configured_count_) {
  locations_.push_back({std::make_shared<UnopenedStore>("", "the store has just been added")});
  for (std::size_t index = 0; index < slots_.size(); ++index)
    slots_[index] = &locations_[std::min(index, configured_count_)];
}

Result<CatalogLocation> StoreTable::open_location(const std::string& location) const {
  return open_location_ ? open_location_(location) : make_error(ErrorCode::InvalidArgument, "store.locations lacks it");
}

void StoreTable::set_stores(std::span<const StoreRow> rows) {
  rows = rows.first(std::min<std::size_t>(rows.size(), kMaxStoreCount));
  for (std::size_t index = configured_count_; index < rows.size(); ++index) {
    const std::string& name = rows[index].location;
    if ((*this)[index].store->get_location() == name) continue;
    Result<CatalogLocation> location = open_location(name);
    if (!location) location = CatalogLocation{std::make_shared<UnopenedStore>(name, location.error().message)};
    slots_[index] = &locations_.emplace_back(std::move(*location));
  }
  size_ = std::max(configured_count_, rows.size());
}

}  // namespace crossflow
