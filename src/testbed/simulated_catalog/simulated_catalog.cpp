#include "testbed/simulated_catalog/simulated_catalog.hpp"

namespace crossflow {

class SimulatedCatalog::Connection final : public Database {
 public:
  Connection(SimulatedCatalog& catalog, TransactionHook hook, std::shared_ptr<Server> fixed_server)
      : catalog_(catalog), hook_(std::move(hook)), fixed_server_(std::move(fixed_server)) {}

  TransactionResult run_write(const Statements& statements) override {
    if (const Result<> result = pass_hook("write"); !result)
      return tl::make_unexpected(TransactionError{result.error()});
    TransactionResult results = get_database().run_write(statements);
    if (const Result<> result = results ? pass_hook("reply") : Result<>(); !result)
      return tl::make_unexpected(TransactionError{result.error(), /*is_outcome_unknown=*/true});
    return results;
  }
  Result<StatementResults> run_read(const Statements& statements) override {
    return pass_hook("read").and_then([&] { return get_database().run_read(statements); });
  }
  Result<> run_schema_script(std::string_view script) override {
    return pass_hook("write").and_then([&] { return get_database().run_schema_script(script); });
  }
  Result<bool> has_table(std::string_view table) override {
    return pass_hook("read").and_then([&] { return get_database().has_table(table); });
  }
  [[nodiscard]] std::string get_name() const override { return "the simulated catalog"; }

 private:
  [[nodiscard]] Database& get_database() const { return *(fixed_server_ ? fixed_server_ : catalog_.server_)->database; }

  [[nodiscard]] Result<> pass_hook(std::string_view operation) const {
    if (hook_) RETURN_IF_ERROR(hook_(operation));
    if (operation == "reply" && catalog_.random_.draw_fraction() < catalog_.faults_.reply_loss_probability)
      return make_error(ErrorCode::Unavailable, "the catalog's reply is lost");
    return catalog_.faults_.is_down ? make_error(ErrorCode::Unavailable, "the catalog is down") : Result<>();
  }

  SimulatedCatalog& catalog_;
  const TransactionHook hook_;
  const std::shared_ptr<Server> fixed_server_;
};

std::shared_ptr<Database> SimulatedCatalog::connect(TransactionHook hook, bool stays_with_server) {
  return std::make_shared<Connection>(*this, std::move(hook), stays_with_server ? server_ : nullptr);
}

void SimulatedCatalog::start_server(SimulatedDisk snapshot) {
  server_ = std::make_shared<Server>(Server{std::move(snapshot)});
  server_->file_system = server_->disk.mount_observer();
  server_->database = open_simulated_database(*server_->file_system, "catalog.db",
                                              fmt::format("{}#{}", ++incarnation_count_, history_count_));
}

CatalogSettings make_simulated_settings(std::shared_ptr<Database> database, FileSystem& file_system,
                                        const std::vector<std::string>& directories,
                                        const DeliveryStoreSettings& store_settings, Clock read_clock) {
  CatalogSettings settings{
      .database = std::move(database), .read_clock = std::move(read_clock), .challenge_duration = {}};
  for (const std::string& directory : directories) {
    DeliveryStoreSettings blob_settings = store_settings;
    blob_settings.seed = derive_seed(store_settings.seed, settings.locations.size());
    settings.locations.push_back({open_directory_blob_store(file_system, directory, blob_settings)});
  }
  return settings;
}

std::unique_ptr<CatalogStore> open_simulated_store(std::shared_ptr<Database> database, FileSystem& file_system,
                                                   const std::vector<std::string>& directories,
                                                   const DeliveryStoreSettings& store_settings, NodeId node) {
  CatalogSettings settings = make_simulated_settings(std::move(database), file_system, directories, store_settings,
                                                     [] { return TimePoint(); });
  settings.takeover_delay = {};
  return std::make_unique<CatalogStore>(std::move(settings), store_settings, node);
}

}  // namespace crossflow
