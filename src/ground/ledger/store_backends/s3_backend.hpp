// The delivery store's primitives on S3.
#pragma once

#include "ground/s3/s3_client.hpp"
#include "ground/store/store_backend.hpp"

namespace crossflow {

/// Unless read-only, fails with InvalidArgument if the store ignores conditional create, or cannot list.
Result<std::unique_ptr<StoreBackend>> open_s3_backend(S3Settings s3_settings, const DeliveryStoreSettings& settings);

}  // namespace crossflow
