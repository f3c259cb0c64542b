// Tells a tenant the state, the progress and the estimated arrival of one file or product.
#pragma once

#include "ground/queries/catalog_reader.hpp"

namespace crossflow {

/// `key.file_id` names a product, or else a file. Returns the response of /v1/progress/{id} (docs/openapi.yaml), or
/// NotFound.
Result<std::string> query_progress(const CatalogReader& catalog, const FileKey& key, WallTime now);

}  // namespace crossflow
