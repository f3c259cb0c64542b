// Submissions whose contents the node reads from the client's file descriptor (docs/openapi.yaml).
#pragma once

#include "api/common/api_types.hpp"
#include "daemon/http/http_router.hpp"

namespace crossflow {

class ProtectedFiles;
class TransferService;

/// `mode` is "copy" or "move". The request's body is read after the file, as the client's confirmation.
Result<SubmitResponse> submit_attached_file(TransferService& service, ProtectedFiles& protected_files,
                                            const HttpRequest& request, SubmitRequest submission,
                                            std::string_view mode);

}  // namespace crossflow
