#pragma once

#include <functional>

#include "ground/catalog/catalog_store.hpp"
#include "ground/s3/s3_client.hpp"

namespace crossflow {

/// An in-memory bucket behind HTTP on loopback, for the failures that a real store does not produce on demand. Lists
/// have three entries a page, and a part gets a new ETag with each upload. Signatures are not checked.
class MockS3Server {
 public:
  struct Request {
    std::string access_key_id;
    std::string operation;  ///< Such as "PutObject".
    std::string key;
    std::map<std::string, std::string> query;
    bool is_conditional = false;
    std::string checksum;  ///< The value of x-amz-checksum-sha256.
    std::string range;
    std::string body;
  };
  struct Response {
    unsigned status = 200;  ///< 0 closes the connection without a reply.
    std::string body;
    std::string checksum;
    std::string entity_tag;
    std::map<std::string, std::string> other_headers;
    bool has_request_id = true;
  };
  /// Runs on the connection's thread. It may change the request, and calls `execute` to apply it to the bucket.
  using Interceptor = std::function<Response(Request& request, const std::function<Response()>& execute)>;

  MockS3Server();
  ~MockS3Server();

  static Response make_failure(unsigned status, std::string_view code);

  [[nodiscard]] S3Settings get_settings() const;
  void set_interceptor(Interceptor interceptor);
  void clear_bucket();
  void remove_object(const std::string& key);
  [[nodiscard]] std::vector<std::string> list_keys() const;
  [[nodiscard]] std::size_t get_upload_count() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

/// Each seed is another ground node.
inline Result<std::unique_ptr<CatalogStore>> open_s3_store(std::shared_ptr<Database> database,
                                                           const S3Settings& s3_settings, NodeId seed) {
  const CatalogSettings settings{.database = std::move(database),
                                 .locations = {{open_s3_blob_store(s3_settings, {.seed = seed})}},
                                 .takeover_delay = {}};
  auto store = std::make_unique<CatalogStore>(settings, DeliveryStoreSettings{.seed = seed}, seed);
  RETURN_IF_ERROR(store->get_guard().check_catalog());
  return store;
}

}  // namespace crossflow
