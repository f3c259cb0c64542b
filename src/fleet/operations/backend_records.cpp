#include "fleet/operations/record_store.hpp"
#include "ground/store/store_identity.hpp"

namespace crossflow {
namespace {

class BackendRecords final : public RecordStore {
 public:
  explicit BackendRecords(StoreBackend& backend) : backend_(backend) {}

  Result<> create_record(const std::string& key, const std::string& text) override {
    return backend_.create_record(key, text);
  }
  Result<> replace_record(const std::string& key, const std::string& text) override {
    ASSIGN_OR_RETURN(const bool is_present, has_store_format(backend_));  // The write would fill an empty mount point.
    if (!is_present) return make_error(ErrorCode::Unavailable, "{} holds no store", backend_.get_location());
    return backend_.replace_record(key, text);
  }
  Result<std::optional<std::string>> read_record(const std::string& key) override { return backend_.read_record(key); }
  Result<bool> has_entry(const std::string& key) override { return backend_.has_entry(key); }
  Result<std::vector<std::string>> list_entries(const std::string& directory) override {
    return backend_.list_entries(directory);
  }
  Result<> remove_record(const std::string& key) override { return backend_.remove_record(key); }
  Result<> remove_directory(const std::string& directory) override { return backend_.remove_directory(directory); }
  Result<> sync_records(const std::string& directory) override { return backend_.sync_records(directory); }
  Result<std::optional<std::uint64_t>> read_store_id() override {
    ASSIGN_OR_RETURN(const std::optional<StoreIdentity> identity, read_store_identity(backend_));
    return identity ? identity->id : 0;
  }

 private:
  StoreBackend& backend_;
};

}  // namespace

Result<> access_backend_records(StoreBackend& backend, const RecordAccessor& access) {
  BackendRecords records(backend);
  return access(records);
}

}  // namespace crossflow
